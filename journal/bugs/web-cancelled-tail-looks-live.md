# A cancelled live tail looks live

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** After "Cancel" during its first search, the tail looked on and showed no line. "Cancel" looked disabled, above "No lines to show."
- **Cause.** Cancelling aborted the polls and left the state. The style dimmed the whole card.
- **Fix.** It also turns the tail off in the URL and the form. Nothing is dimmed, and the empty list has its text only under a count.
- **Cost.** None.
- **Test.** `test_cancelling_turns_the_live_tail_off`.
