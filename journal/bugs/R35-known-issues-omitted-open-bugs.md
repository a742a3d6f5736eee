# R35: the known issues omitted open bugs

- **Found by** a model, by reading the journal against that page.
- **Fix.** A script compared the page's ids with the list of known bugs at 8fd8432b, with the tests that are expected to fail, and with each entry here that says "open", "left" or "remains".
  It found T4, T26 and T28 missing, and remainders of L79, T58, T59, R41 and D104. They now have a table. The entries' costs and stated limits are not repeated there.
- **D89** left the list: `onboard --all --concurrency 48` succeeded for 344 resources in three runs at full size.
- **Test.** None.
