# Four objects were unreferenced after 1,525 idle seconds (no bound was broken)

- **Found by** the fault test's `NoGarbage`, in one of seven runs. That bucket was not kept.
- **Cause,** from a simulation with production's timers. An idle cluster creates garbage in generations. Merges replace segments in the first minutes, half-empty bundles are rewritten after 10 minutes, and their deletion 5.5 minutes
  later rewrites manifest pages. Each page has a mirror, and `dunlin verify` lists both as unreferenced during their own 5.5 minutes. In two traced seeds the last four and two objects went after 1,270 and 1,300 s.
  The hourly rewrite of other bundles starts the sequence again at 3,460 s.
- **No fix.** In 30 seeds no object was garbage for over 400 s. The check asks for a moment without garbage within 1,500 s, which one more generation can exceed.
- **Test.** The timer scenario `garbage-meets-its-bound` bounds each object's time as garbage.
