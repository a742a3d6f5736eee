# W31: a restarted proxy served one resource at the address of another

- **Found by:** A model tester.
- **Symptom:** After two listeners were exchanged while it was down, 669 reads came from the wrong Redis.
- **Cause:** The proxy listened by its saved inventory. A listener that could not bind its new address kept the old one, although that had been reassigned.
- **Fix:** A starting proxy asks the control nodes for the inventory first, for up to 2 s, and `setEndpoints` frees reassigned addresses before it binds. With every control node down it still uses its saved copy, since traffic must flow then.
- **Test:** `TestEndpointsCanExchangeTheirAddresses`, `TestRefreshInstallsTheCurrentVersionDespiteASilentControlNode`.
