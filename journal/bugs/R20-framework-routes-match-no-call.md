# R20: affinity rules from some frameworks' routes matched no call

- **Found by:** A model tester.
- **Symptom:** The plan pinned routes of Rails (`/orders/:id(.:format)`), Django REST framework (a regular expression) and ASP.NET (mixed case), and `status` said that they followed
  the owner. They ran at the other site, with 30 crossings each.
- **Cause:** The planner took a router's syntax for literal text, and the proxy compared segments by case.
- **Fix:** A route that no template expresses pins its whole service. Rules ignore case; the operations that may be mirrored still do not.
- **Test:** `TestARouteThatNoTemplateExpressesPinsItsWholeService`, and a case in `TestAffinityMatchesMethodAndWholeSegments`.
- **Cost:** A Rails service with one pinned route takes no part in the steps to 5% and 20%. A rule that is written by hand can be narrower. Existing plans must be made again.
