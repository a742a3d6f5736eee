package identity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// issuePair returns two agents, of which sender has just heard receiver.
func issuePair(t require.TestingT, issuer *Identity) (sender, receiver *Identity) {
	sender, receiver = issueIdentity(t, issuer, agentSubject), issueIdentity(t, issuer, Subject{Role: RoleAgent, Name: "data-2", Site: "north"})
	require.NoError(t, verifyEncoded(sender, encodeFor(t, receiver, sender)))
	return sender, receiver
}

func encodeFor(t require.TestingT, sender, receiver *Identity) []byte {
	encoded, err := sender.AuthenticateMessage("status", []string{receiver.GetSelf().Name})
	require.NoError(t, err)
	return encoded[0]
}

func verifyEncoded(receiver *Identity, encoded []byte) error {
	_, err := receiver.VerifyMessage(encoded, new(string))
	return err
}

func TestMACIsValidOnlyUnchangedAndAtItsReceiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := createIssuer(t)
		sender, receiver := issuePair(t, issuer)
		encoded := encodeFor(t, sender, receiver)
		require.NoError(t, verifyEncoded(receiver, encoded))
		require.ErrorIs(t, verifyEncoded(issuer, encoded), ErrBadSignature)
		for index := range encoded {
			encoded[index] ^= 1
			require.ErrorIs(t, verifyEncoded(receiver, encoded), ErrBadSignature, "byte %d", index)
			encoded[index] ^= 1
		}

		fields := splitFields(encoded)
		reflected, err := receiver.current.Load().joinFields(fields[0], fields[1])
		require.NoError(t, err)
		require.ErrorIs(t, verifyEncoded(sender, reflected), ErrBadSignature)

		require.NoError(t, issuer.RevokeCredentials(agentSubject.Name, NewChange("test", "")))
		require.NoError(t, receiver.Apply(issuer.ShareWith(RoleAgent)))
		require.ErrorContains(t, verifyEncoded(receiver, encoded), "revoked")
	})
}

// A one-way cut keeps the sender from hearing of the receiver's new key.
func TestMessagesArriveAfterAnUnheardRenewalOrRestart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			issuer := createIssuer(t)
			sender, receiver := issuePair(t, issuer)
			isRenewed, isRestarted := rapid.Bool().Draw(t, "isRenewed"), rapid.Bool().Draw(t, "isRestarted")
			if isRenewed {
				require.NoError(t, receiver.Apply(renewIdentity(t, issuer, receiver).current.Load().Bundle))
			}
			if isRestarted {
				receiver = newIdentity(t)(receiver.current.Load().Bundle, nil)
			}
			if isRenewed && isRestarted {
				time.Sleep(maxPeerKeyAge)
			}
			require.NoError(t, verifyEncoded(receiver, encodeFor(t, sender, receiver)))
		})
	})
}
