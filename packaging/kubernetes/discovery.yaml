# The account with which a site's control nodes watch the cluster's EndpointSlices.
apiVersion: v1
kind: Namespace
metadata:
  name: siteshift
  labels: {pod-security.kubernetes.io/enforce: restricted, pod-security.kubernetes.io/warn: restricted}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: siteshift-control, namespace: siteshift}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/service-account-token
metadata:
  name: siteshift-control
  namespace: siteshift
  annotations: {kubernetes.io/service-account.name: siteshift-control}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: siteshift-control}
rules:
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: siteshift-control}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: siteshift-control}
subjects:
  - {kind: ServiceAccount, name: siteshift-control, namespace: siteshift}
