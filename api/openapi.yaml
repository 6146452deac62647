# What the other files share. bundle.js joins them all, and tests/web/openapi.test.js checks them against a cluster.
info:
  title: Touchline Edge
  summary: Edge sites that assemble each viewer's own live match stream.
  description: >-
    Each operation's `x-served-by` says whether edges, origins or both answer it. Times are Unix milliseconds.
    Later releases may add members to any answer, and values to any list of states.
    After a 503, ask another node. After a 307, send the same request to `Location`.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
servers:
  - { url: /, description: The node that gave this description }
tags:
  - { name: sessions, description: "Joining a match, and everything under a session's URL" }
  - { name: matches, description: "A match's catalogue, looks and rights" }
  - { name: publishing, description: "Video and events" }
  - { name: sponsorship, description: "Sponsors, packages and ad breaks" }
  - { name: impressions, description: "What viewers were shown" }
  - { name: members, description: "Finding, revoking and erasing members and their sessions" }
  - { name: cluster, description: "The cluster map, and changes to it" }
  - { name: monitoring, description: "Health, metrics, status and pages" }
  - { name: cdn, description: "What a CDN fetches from the edges" }
  - { name: commands, description: "Only for `touchline backup` and `touchline restart`" }

components:
  securitySchemes:
    member:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: A member's token, from your sign-in or from `touchline token`
    operator: { type: http, scheme: bearer, description: "From `touchline token operator`" }
    monitor: { type: http, scheme: bearer, description: "From `touchline token monitor`. It only reads." }
    publisher: { type: http, scheme: bearer, description: "From `touchline token publisher`" }
    publisherPassword: { type: http, scheme: basic, description: "The publisher's token, as any user's password" }
    cdn: { type: http, scheme: bearer, description: "The `cdn_token` in `keys/secrets.json`" }

  parameters:
    Match: { name: match, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    Session: { name: session, in: path, required: true, schema: { $ref: "#/components/schemas/SessionId" } }
    Segment: { name: segment, in: path, required: true, schema: { type: integer, minimum: 0 } }
    AfterVersion:
      name: after
      in: query
      description: The match's `version` in `GET /v1/matches`. Without it, a change that could undo another gets 307.
      schema: { type: integer, minimum: 0 }
    AfterEpoch:
      name: after
      in: query
      description: The `epoch` in `GET /v1/cluster`. Without it, a change that could undo another gets 307.
      schema: { type: integer, minimum: 0 }
    ImageVersion:
      name: v
      in: query
      description: The image's hash, as in the path that a descriptor gives
      schema: { type: string }

  requestBodies:
    Image:
      description: A PNG, JPEG, GIF, WebP or SVG image of up to 1 MiB and 40 million pixels
      required: true
      content: { image/*: {} }

  responses:
    Image: { description: The image, content: { image/*: {} } }
    MatchChanged:
      description: It is stored.
      content:
        application/json:
          schema: { type: object, required: [match], properties: { match: { type: string } } }
    SendAgain:
      description: This request could undo a later one, so nothing has changed. Send it again to `Location`.
      headers: { Location: { required: true, schema: { type: string } } }
      content: &problem
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
    Unauthorised:
      description: The token is missing, wrong or expired, or this cluster did not issue the session's URL.
      headers: { WWW-Authenticate: { required: true, schema: { type: string } } }
      content: *problem
    Forbidden:
      description: >-
        The token does not allow that match, sponsor or picture, the session has been ended or revoked, or the
        viewer is outside the match's territories.
      content: *problem
    NotFound: { description: "There is no such match, or no such thing in it.", content: *problem }
    Conflict:
      description: It disagrees with what is stored, or with a later change, or the match has ended.
      content: *problem
    Gone: { description: "It is no longer kept, or the match's sessions have closed.", content: *problem }
    Misdirected:
      description: The request names another edge than its connection of HTTP/2 was made for. Ask on a new one.
      content: *problem
    Unusable: { description: "It is well formed, but the match cannot use it.", content: *problem }
    TooMany: { description: "The member has too many sessions, or the session asks too much.", content: *problem }
    Unavailable:
      description: This node cannot answer correctly just now, or has no room. Ask another.
      headers:
        Retry-After: { schema: { type: integer } }
        Touchline-Load: { description: "`full` if no site has room", schema: { type: string } }
        Touchline-Move: { description: Asks a load balancer to try another edge, schema: { type: integer } }
      content: *problem
    Problem:
      description: Any other refusal, such as 400 for a malformed request, 421, or 408, 413 or 431 past a limit
      content: *problem

  schemas:
    Name: { type: string, pattern: "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,63}$" }
    SessionId: { type: string, pattern: "^[0-9a-f]{32}$" }
    MemberId: { type: string, pattern: "^[0-9a-f]{16}$", description: "A hash of the `sub` in the member's tokens" }
    Country: { type: string, pattern: "^[A-Za-z]{2}$", description: Two letters of ISO 3166-1 }
    Side: { enum: [home, away] }
    Problem:
      description: An error, as in RFC 9457
      type: object
      required: [type, title, status, detail]
      properties:
        type: { type: string }
        title: { type: string }
        status: { type: integer }
        detail: { type: string, description: "What went wrong, and what to do" }
        expected: { type: integer, description: The number of the next segment or event }
        parts_kept: { type: integer, description: How many parts of the upload were published }
        edges: { type: array, items: { type: string }, description: Other edges to join at }
        blackout: { const: true, description: The viewer is outside the match's territories. }
        country: { type: [string, "null"], description: "The viewer's, in a blackout" }
        rejoin: { const: true, description: Join again to go on watching the replay. }
