# Finding, revoking and erasing members and their sessions. docs/security.md explains them.
paths:
  /v1/matches/{match}/sessions/{session}:
    parameters: [{ $ref: "#/components/parameters/Match" }, { $ref: "#/components/parameters/Session" }]
    get:
      <<: &of_match
        tags: [members]
        x-served-by: [edge, origin]
        security: [{ operator: [] }]
      operationId: findSession
      summary: Look a session up
      security: [{ operator: [] }, { monitor: [] }]
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200":
          description: Only the operator is told of its viewer.
          content: { application/json: { schema: { $ref: "#/components/schemas/FoundSession" } } }
    delete:
      <<: *of_match
      operationId: revokeSession
      summary: End a session for good
      responses:
        <<: *refusals
        "200":
          description: It ends within 3 s.
          content:
            application/json:
              schema: { type: object, required: [revoked], properties: { revoked: { const: true } } }

  /v1/matches/{match}/members/find:
    parameters: &match [{ $ref: "#/components/parameters/Match" }]
    post:
      <<: *of_match
      operationId: findMember
      summary: List a member's sessions in the match
      requestBody: &member
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Member" } } }
      responses:
        <<: *refusals
        "200":
          description: The member's sessions
          content: { application/json: { schema: { $ref: "#/components/schemas/FoundMember" } } }

  /v1/matches/{match}/members/erase:
    parameters: *match
    post:
      <<: *of_match
      operationId: eraseMemberFromMatch
      summary: End a member's sessions in the match, and forget whose they were
      requestBody: *member
      responses:
        <<: *refusals
        "200":
          description: The member is erased.
          content:
            application/json:
              schema:
                type: object
                required: [erased, sessions_ended]
                properties: { erased: { const: true }, sessions_ended: { type: integer } }

  /v1/cluster/members/revoke:
    post: &revoke
      operationId: revokeMembers
      summary: Refuse members' joins and sessions in every match
      tags: [members]
      x-served-by: [origin]
      security: [{ operator: [] }]
      parameters: [{ $ref: "#/components/parameters/AfterEpoch" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Members" } } }
      responses:
        <<: *refusals
        "200":
          description: The map, with the change
          content: { application/json: { schema: { $ref: "#/components/schemas/ClusterMap" } } }
        "307": { $ref: "#/components/responses/SendAgain" }
        "409": { $ref: "#/components/responses/Conflict" }

  /v1/cluster/members/restore:
    post: { <<: *revoke, operationId: restoreMembers, summary: Undo members' revocations }

  /v1/cluster/members/erase:
    post:
      <<: *revoke
      operationId: eraseMember
      summary: Have no answer name the member for a session that has already joined
      description: Send this first, and then erase the member from each match.
      requestBody: *member

  /v1/playback:
    get:
      operationId: getPlayback
      summary: Read how sessions have played at this edge
      tags: [members]
      x-served-by: [edge]
      security: [{ operator: [] }]
      parameters:
        - { name: sessions, in: query, schema: { type: string }, description: "Sessions' ids, with commas between" }
      responses:
        <<: *refusals
        "200":
          description: Those that this edge remembers, by id
          content:
            application/json:
              schema: { type: object, additionalProperties: { $ref: "#/components/schemas/Playback" } }

components:
  schemas:
    Member:
      oneOf:
        - type: object
          required: [sub]
          properties: { sub: { type: string, description: "As in the member's tokens" } }
        - type: object
          required: [id]
          properties: { id: { $ref: "#/components/schemas/MemberId" } }
    Members:
      oneOf:
        - { $ref: "#/components/schemas/Member" }
        - type: object
          required: [subs]
          properties: { subs: { type: array, minItems: 1, maxItems: 10000, items: { type: string } } }
    FoundSession:
      type: object
      required: [joined]
      properties:
        joined: { type: boolean, description: "It has joined the match, and nothing has ended it." }
        <<: &profile
          member: { $ref: "#/components/schemas/MemberId" }
          country: { $ref: "#/components/schemas/Country" }
          language: { type: string, description: "The one that it joined with" }
    Viewer:
      type: object
      required: [session, ended]
      properties:
        session: { $ref: "#/components/schemas/SessionId" }
        ended: { type: boolean }
        <<: *profile
        impressions: { type: array, items: { type: integer }, description: "The sponsor's, divided at `cuts`" }
        delivered: { type: array, items: { type: integer }, description: Likewise }
    FoundMember:
      type: object
      required: [joined, member, sessions]
      properties:
        joined: { type: boolean, description: "The member has a session that has not been ended." }
        member: { $ref: "#/components/schemas/MemberId" }
        sessions: { type: array, items: { $ref: "#/components/schemas/Viewer" } }
    Playback:
      type: object
      required: [from, until, segments, start_ms, stalls, kbit_s, buffer_ms, events]
      properties:
        from: { type: integer }
        until: { type: integer }
        segments: { type: integer }
        start_ms: { type: [integer, "null"] }
        stalls: { type: integer }
        kbit_s: { type: [integer, "null"] }
        buffer_ms: { type: [integer, "null"] }
        events:
          type: array
          items:
            type: object
            required: [time, event, times]
            properties:
              time: { type: integer }
              event: { enum: [arrived, failed_over, rendition, stall, slow, plain, blackout] }
              times: { type: integer }
              from: { type: [string, integer], description: The edge that it failed over from }
              height: { type: integer }
              wait_ms: { type: integer }
