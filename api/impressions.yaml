# What viewers were shown. docs/api.md explains it, and docs/pixels.md the deliveries.
paths:
  /v1/matches/{match}/impressions:
    parameters: [{ $ref: "#/components/parameters/Match" }]
    get:
      <<: &reading
        tags: [impressions]
        x-served-by: [edge, origin]
        security: [{ operator: [] }, { monitor: [] }]
      operationId: getImpressions
      summary: Read the match's impressions
      parameters:
        - name: by
          in: query
          description: >-
            `sponsor` and `stretch` give `Totals`, `session` gives a `SessionPage`, and `viewer` a `ViewerPage`.
            Only the operator may ask for `viewer`. `stretch` asks every shard, so do not poll it.
          schema: { enum: [sponsor, stretch, session, viewer], default: sponsor }
        - { name: cursor, in: query, schema: { type: integer }, description: "The `next` of an earlier page" }
        - name: sponsor
          in: query
          description: "With `by=viewer`, lists the sessions that were shown it."
          schema: { type: string }
        - name: cuts
          in: query
          description: "With `sponsor`, divides the counts at up to 64 rising segment numbers, with commas between."
          schema: { type: string }
        - name: delivered
          in: query
          description: "`false` leaves out the deliveries, which take longer."
          schema: { type: boolean }
        - { $ref: "#/components/parameters/Partial" }
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200":
          description: The impressions, in the form that `by` asks for
          content:
            application/json:
              schema:
                anyOf:
                  - { $ref: "#/components/schemas/Totals" }
                  - { $ref: "#/components/schemas/SessionPage" }
                  - { $ref: "#/components/schemas/ViewerPage" }

  /v1/matches/{match}/impressions/{session}:
    parameters: [{ $ref: "#/components/parameters/Match" }, { $ref: "#/components/parameters/Session" }]
    get:
      <<: *reading
      operationId: getSessionImpressions
      summary: Read one session's acknowledged impressions
      parameters: [{ $ref: "#/components/parameters/Partial" }]
      responses:
        <<: *refusals
        "200":
          description: Its runs
          content: { application/json: { schema: { $ref: "#/components/schemas/Runs" } } }

components:
  parameters:
    Partial:
      name: partial
      in: query
      description: Reads what is left of a match that has lost impressions.
      schema: { type: boolean }

  schemas:
    Stretch:
      description: The totals of 150 segments
      type: object
      required: [first, last, from_ms, total, sponsors]
      properties:
        first: { type: integer }
        last: { type: integer }
        from_ms: { type: [integer, "null"], description: "How far into the match it starts" }
        <<: &counts
          total: { type: integer }
          sponsors: { type: object, additionalProperties: { type: integer } }
          ads:
            description: By creative. They are no part of `total`.
            type: object
            additionalProperties:
              type: object
              required: [start, first_quartile, midpoint, third_quartile, complete]
              properties:
                start: { type: integer }
                first_quartile: { type: integer }
                midpoint: { type: integer }
                third_quartile: { type: integer }
                complete: { type: integer }
    Deliveries:
      description: Segments that were not acknowledged. It is null if they cannot be read just now.
      type: [object, "null"]
      required: [total, sponsors]
      properties:
        <<: *counts
        stretches: &stretches { type: array, items: { $ref: "#/components/schemas/Stretch" } }
        incomplete: { const: true, description: "An edge has some still to store, or has lost some." }
        missing_viewer_s: { type: integer, description: "The most viewing that failed edges can have lost" }
    Totals:
      type: object
      required: [match, complete_as_of, final, total, sponsors]
      properties:
        <<:
          - &heading
            match: { type: string }
            complete_as_of: { type: integer, description: "It has everything that was confirmed before this time." }
            final: { type: boolean, description: "Whether it will never change" }
            billing: { const: delivered, description: Delivered and redirected segments are on the bill too. }
            lost_at_least: &lost { type: integer, description: "With `partial`, the impressions lost" }
          - *counts
        stretches: *stretches
        delivered: { $ref: "#/components/schemas/Deliveries" }
        redirected: { $ref: "#/components/schemas/Deliveries" }
    Runs:
      type: object
      required: [runs]
      properties:
        lost_at_least: *lost
        <<: &runs
          runs:
            description: Each is a row of segments with one sponsor.
            type: array
            items:
              type: object
              required: [first, last, sponsor]
              properties: { first: { type: integer }, last: { type: integer }, sponsor: { type: string } }
          ads:
            type: array
            items:
              type: object
              required: [first, last, creative, events]
              properties:
                first: { type: integer }
                last: { type: integer }
                creative: { type: string }
                events: { type: array, items: { enum: [start, first_quartile, midpoint, third_quartile, complete] } }
    SessionPage:
      type: object
      required: [match, complete_as_of, final, sessions, next]
      properties:
        <<: *heading
        has_ads: { const: true }
        next: &next { type: [integer, "null"], description: "The next page's `cursor`. A page can be empty." }
        sessions:
          type: array
          items:
            type: object
            required: [session, runs]
            properties:
              session: { $ref: "#/components/schemas/SessionId" }
              <<: *runs
              delivered: { $ref: "#/components/schemas/Runs" }
              redirected: { $ref: "#/components/schemas/Runs" }
    ViewerPage:
      type: object
      required: [match, final, sessions, stretches, next]
      properties:
        match: { type: string }
        final: { type: boolean }
        lost_at_least: *lost
        next: *next
        stretches: { type: array, items: { type: integer }, description: The page's impressions by stretch }
        sessions: { type: array, items: { $ref: "#/components/schemas/Viewer" } }
