# A corrupt base was kept, and relayed to a whole site

**Found by** a design review, by a model. We then played it in the feed's simulation, where one node alters four bytes of all that it sends.

**How it showed.** Every machine of the site kept the bad copy under the good hash, and the relay passed it on. From there it would be served with a receipt.
TLS guards the links, and origins check what they read from disk, so the trigger is bad memory or a bug. We have not seen it on a real cluster.

**Fix.** Each edge checks the SHA-256 of every base, part, init and logo that it is sent, and of a base that it joins from parts. A bad one is taken out of the
update, which goes on with its seal. The edge logs the sender, counts it, and at once asks another node. Machines below it ask their relay when they need the bytes.

**A wrong guess.** At first only the sender went to the end of the list. The relay then asked the site's other relay, which asked the same bad origin and then the first relay.
The two waited for each other until a retry. After a corrupt copy, nodes outside the site now come first.

**Cost.** `openssl speed` gives 1.2 GB/s for SHA-256 on a busy EPYC core, which is a third of AES-GCM's rate there. That is 4 µs for a 4 KB stand-in, and 1.2 ms for a 1.5 MB
base: 0.06% of a core, or as much as encrypting it for three viewers. It runs on the loop before the copy is passed on, so by arithmetic the last of a large site's three levels gets an HD base 4 ms later.
Video in parts is hashed twice, as parts and as a whole.

**Options, by reading.**
- Checking only at the relay misses the relay's own memory.
- Passing the copy on first saves those milliseconds, but sends it to every machine, and each must then fetch it again.
- A CRC would be faster, but needs a new field in every seal, and old seals have none.

**What remains.** A copy that goes bad in an edge's memory after the check still reaches that edge's own viewers. Only a hash for each response would catch that, at three times the cost of encrypting it.
Seals have no checksum between edges either. Both are for ECC memory to prevent.

**Tests.** `shipping.a_corrupt_*` and `shipping_parts.a_corrupt_part_does_not_enter_the_base`.
