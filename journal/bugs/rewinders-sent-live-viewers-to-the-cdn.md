# Viewers who went back cost live viewers their overlays

**Found by** the model that tested crowds.

**How it showed.** When 120 viewers went back to the kick-off, the 75 who stayed live got three quarters of their segments plain from the CDN.

**Cause.** Rewinders wait for what is spare, but were counted in the live burst.

**Fix.** They are left out when the edge decides whom to send to the CDN, whether to lower renditions, and whether it is overfull. The tester's script then had none of 1,125 from the CDN.

**Wrong guess.** Mending the CDN's sums alone left 661. The edge still called itself overfull and moved live viewers, who were newcomers at their next edges, and so went to the CDN.

**Test.** `seats.rewinders_send_no_live_viewer_to_the_cdn`.
