# S26: a more specific account for the client's address was ignored

**Found by** a model tester. By reading: the client got the password and privileges of the account for the agent's address.

**Cause.** The gate checked only that this account admits the client.

**Fix.** It sorts the accounts as the server does. If the client's address selects another one, both must accept the password and have the same grants and default roles.

**Options that lost.** The agent cannot connect from the client's address. Refusing every such login would break accounts that are merely duplicated.

**Test.** `the account for the client's address decides`.

**Cost.** Four more queries for such a login.
