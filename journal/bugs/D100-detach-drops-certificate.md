# D100: a detach replaced the server's certificate with a self-signed one

The option file had left out the paths of the keys. It has the cause, the fix and the test of H145. See [H145](H145-mysql-copies-without-certificate.md).
