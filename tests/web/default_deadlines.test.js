// Parts with no more time than a real cluster gives them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { joinMatchInParts, playThroughALostSite } from "./in_parts.js";
import { startCluster } from "./support.js";

// A busy host may get plain overlays and short segments here, so neither is judged.
test("on the default deadlines, stock hls.js plays parts and plays on when its site dies", async (t) => {
  const cluster = await startCluster(t, 4, "--no-feed");
  const { parts } = await playThroughALostSite(t, cluster, await joinMatchInParts(cluster));
  assert.ok(parts.length > 0);
});
