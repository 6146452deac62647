// The whole session of docs/api.md, through a client whose types are generated from the API's description.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";

/**
 * @param {string} edge
 * @param {{member: string, operator: string}} tokens
 */
export async function playSession(edge, tokens) {
  /** @type {import("openapi-fetch").Client<import("touchline-api").paths>} */
  const client = createClient({ baseUrl: edge });
  const match = "final";

  const { data: joined } = await client.POST("/v1/matches/{match}/sessions", {
    params: { path: { match } },
    headers: { Authorization: `Bearer ${tokens.member}` },
    body: { language: "es", stats: "radar", sponsor: "aurora" },
  });
  assert.ok(joined);
  // @ts-expect-error: this shows that the generated types are in force
  assert.equal(joined.url, undefined);
  const [baseUrl, token] = joined.urls[0].split("/v1/s/");

  const { data: segment } = await client.GET("/v1/s/{token}/{segment}.m4s", {
    baseUrl,
    params: { path: { token, segment: joined.next_segment }, query: { wait: 10_000 } },
    parseAs: "text",
  });
  const receipt = segment?.match(/"receipt":"([^"]*)/)?.[1];
  assert.ok(receipt);

  const { data: changed } = await client.PUT("/v1/s/{token}/preferences", {
    baseUrl,
    params: { path: { token } },
    body: { language: "en", stats: "score", sponsor: "kestrel" },
  });
  assert.equal(changed?.sponsor, "kestrel");

  const { data: confirmed } = await client.POST("/v1/s/{token}/acks", {
    baseUrl,
    params: { path: { token } },
    body: { receipts: [receipt] },
  });
  assert.deepEqual(confirmed?.acked, [joined.next_segment]);

  for (const deadline = Date.now() + 30_000; Date.now() < deadline; await sleep(200)) {
    const { data: totals } = await client.GET("/v1/matches/{match}/impressions", {
      params: { path: { match } },
      headers: { Authorization: `Bearer ${tokens.operator}` },
    });
    if (totals && "total" in totals && totals.total > 0) return totals.sponsors;
  }
  assert.fail("the impression was never counted");
}
