# H111: a client's disconnect crashed the proxy

- **Found by:** A model tester.
- **Symptom:** With HTTP/2 clients that disconnected under load, the proxy ended within 6 s: `concurrent map read and map write`.
- **Cause:** The responses of one HTTP/1 connection shared a header map. D66's fix read it after a failed write, when another call could already have that connection.
- **Fix:** Each response has its own map. The tester's script then ran for 30 s, with 4,243 disconnects and no crash.
- **Test:** `TestAResponseKeepsItsHeaderWhenItsConnectionIsReused`.
- **Cost:** One map is allocated for each response.
