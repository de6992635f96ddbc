# A second of packet loss moved a zone's work to zones without the CPU for it

- **Found by** a review of [the health model](../health-model.md).
- **Cause.** The budget of a zone's quarantine counted members, and not their load.
- **Fix.** If a tier's load exceeds the other zones' cores, the loss must last 4 s. Silent members are still removed after their own timeout.
- **Cost.** Lasting loss in such a tier is handled 3 s later.
- **Open.** With spare CPU, 1 s of loss still quarantines a zone for 10 s, since it looks like the start of a fault that must be handled within 4 s. An indexer with 15% loss still loses its shards.
- **Test.** `short_packet_loss_quarantines_a_zone_only_if_the_others_have_the_cpu`.
