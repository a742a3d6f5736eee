# A pool of two proxies at site ridge, whose pods have their names in the inventory. Apply discovery.yaml first, and
# set the image and the control addresses. docs/reference/kubernetes.md has the matching inventory.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ridge-proxy, namespace: siteshift}
spec:
  replicas: 2
  serviceName: peers
  selector:
    matchLabels: {app.kubernetes.io/name: siteshift-proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: siteshift-proxy}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        # Without this, each mount would make the private key readable by the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: siteshift-proxy}
      initContainers:
        - name: install-token
          image: &image siteshift
          command: [sh, -c, 'test -e "/data/credentials/$POD_NAME/credential.pem" || install -D -m 600 /enrolment/token "/data/credentials/$POD_NAME.token"']
          env: &environment
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          securityContext: &restrictions {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: enrolment, mountPath: /enrolment, readOnly: true}
      containers:
        - name: proxy
          image: *image
          args: [serve, proxy, --name, $(POD_NAME), --credentials-directory, /data/credentials, --control, "10.2.0.1:7400,10.2.0.2:7400,10.2.0.3:7400"]
          env: *environment
          securityContext: *restrictions
          ports:
            - {name: egress, containerPort: 7420}
            - {name: peer, containerPort: 7421}
          readinessProbe: {tcpSocket: {port: egress}, periodSeconds: 2}
          # The Service must stop sending connections before the proxy stops accepting them.
          lifecycle: {preStop: {exec: {command: [sleep, "10"]}}}
          resources: {requests: {cpu: "1", memory: 256Mi}}
          volumeMounts:
            - {name: data, mountPath: /data}
      volumes:
        - {name: enrolment, secret: {secretName: proxy-enrolment, optional: true}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
# Applications call this one. Add a port for each database or cache that the proxies serve.
apiVersion: v1
kind: Service
metadata: {name: proxy, namespace: siteshift}
spec:
  selector: {app.kubernetes.io/name: siteshift-proxy}
  ports: [{name: egress, port: 7420}]
---
apiVersion: v1
kind: Service
metadata: {name: peers, namespace: siteshift}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: siteshift-proxy}
  ports: [{name: peer, port: 7421}]
---
# The other site reaches each proxy at an address of its own. Add your provider's annotation for an internal load balancer.
apiVersion: v1
kind: Service
metadata: {name: ridge-proxy-0, namespace: siteshift}
spec:
  type: LoadBalancer
  selector: {statefulset.kubernetes.io/pod-name: ridge-proxy-0}
  ports: [{name: peer, port: 7421}]
---
apiVersion: v1
kind: Service
metadata: {name: ridge-proxy-1, namespace: siteshift}
spec:
  type: LoadBalancer
  selector: {statefulset.kubernetes.io/pod-name: ridge-proxy-1}
  ports: [{name: peer, port: 7421}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: proxy, namespace: siteshift}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: siteshift-proxy}
