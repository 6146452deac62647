# Video and events. docs/publishing.md explains them, and docs/overlays.md the events.
paths:
  /v1/matches/{match}/init:
    parameters: &match [{ $ref: "#/components/parameters/Match" }]
    put:
      <<: &publishing
        tags: [publishing]
        x-served-by: [origin]
        security: [{ publisher: [] }, { publisherPassword: [] }]
      operationId: publishInit
      summary: Publish the initialisation segment for the segments that follow
      parameters:
        - { $ref: "#/components/parameters/AfterVersion" }
        - name: Touchline-Segment
          in: header
          description: "The first segment that uses it"
          schema: { type: integer }
      requestBody: &file { required: true, content: { application/octet-stream: {} } }
      responses:
        <<: &refusals
          "307": { $ref: "#/components/responses/SendAgain" }
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "409": { $ref: "#/components/responses/Conflict" }
          "422": { $ref: "#/components/responses/Unusable" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200": { $ref: "#/components/responses/MatchChanged" }
        "201": { $ref: "#/components/responses/MatchChanged" }

  /v1/matches/{match}/segments/{segment}:
    parameters: [{ $ref: "#/components/parameters/Match" }, { $ref: "#/components/parameters/Segment" }]
    put:
      <<: *publishing
      operationId: publishSegment
      summary: Publish the next segment, of up to 8 MiB
      parameters:
        - { $ref: "#/components/parameters/AfterVersion" }
        - name: Touchline-Time
          in: header
          required: true
          description: "When its first frame was filmed. It must rise."
          schema: { type: integer }
        - { $ref: "#/components/parameters/Parts" }
        - { $ref: "#/components/parameters/Playlists" }
      requestBody: *file
      responses:
        <<: *refusals
        "200":
          description: It was stored already.
          content: { application/json: { schema: { $ref: "#/components/schemas/Published" } } }
        "201":
          description: It is stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/Published" } } }

  /v1/matches/{match}/encoders:
    parameters: *match
    post:
      <<: *publishing
      operationId: addEncoder
      summary: Get a URL for one encoder to upload to
      requestBody:
        content:
          application/json:
            schema: { type: object, properties: { name: { $ref: "#/components/schemas/Name" } } }
      responses:
        <<: *refusals
        "201":
          description: The encoder's id
          content: { application/json: { schema: { $ref: "#/components/schemas/Encoder" } } }

  /v1/matches/{match}/hls/{encoder}/{file}:
    parameters:
      - { $ref: "#/components/parameters/Match" }
      - name: encoder
        in: path
        required: true
        description: "An encoder's id, or any folder whose name has no `.id-`"
        schema: { type: string }
      - name: file
        in: path
        required: true
        description: "Any name, which may have further folders. Files are recognised by their content."
        schema: { type: string }
    put: &upload
      <<: *publishing
      operationId: uploadFile
      summary: Upload any file of an HLS or DASH encoder
      parameters:
        - name: Touchline-Delay
          in: header
          description: "The ms from the camera to the origin"
          schema: { type: integer }
        - name: Touchline-Captured
          in: header
          description: "When the segment's first frame was filmed"
          schema: { type: integer }
        - name: Touchline-Received
          in: header
          description: "When that frame reached the encoder"
          schema: { type: integer }
        - name: Touchline-Delay-Unknown
          in: header
          description: "The capture time is a guess."
          schema: { const: 1 }
        - name: Touchline-Age
          in: header
          description: "For how many ms the encoder has had all of the segment"
          schema: { type: integer }
        - name: Touchline-Source-Frame
          in: header
          description: "Names the first frame, alike from both twins."
          schema: { type: string }
        - name: Touchline-Init
          in: header
          description: "The init that the segment goes with"
          schema: { type: string }
        - name: Touchline-In-Order
          in: header
          description: "The encoder sends in order, and repeats until answered."
          schema: { const: 1 }
        - name: Touchline-Target-Duration
          in: header
          description: "The playlists' target duration, in seconds"
          schema: { type: integer }
        - name: Touchline-Tracks
          in: header
          description: With the init of a stream that has all the tracks, has edges serve each by itself.
          schema: { const: separate }
        - name: Touchline-Languages
          in: header
          description: "The commentaries' languages, with commas between"
          schema: { type: string }
        - name: Touchline-Subtitles
          in: header
          description: "Names a track of subtitles, by the attributes of `EXT-X-MEDIA`."
          schema: { type: string }
        - name: Touchline-Left-Out
          in: header
          description: "What the encoder has dropped, with commas between"
          schema: { type: string }
        - { $ref: "#/components/parameters/Parts" }
        - { $ref: "#/components/parameters/Playlists" }
      requestBody: *file
      responses:
        <<: *refusals
        "200":
          description: It was stored already.
          content: { application/json: { schema: { $ref: "#/components/schemas/Uploaded" } } }
        "201":
          description: It is stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/Uploaded" } } }
        "202":
          description: It is a part, which is left out.
          content: { application/json: { schema: { $ref: "#/components/schemas/Uploaded" } } }
        "412":
          description: The init that `Touchline-Init` names is missing. Send it again.
          content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
    post: { <<: *upload, operationId: postFile, summary: "Upload such a file, for an encoder that sends POST" }
    delete:
      <<: *publishing
      operationId: forgetFile
      summary: Answer an encoder that deletes its old files
      description: It changes nothing.
      responses: { <<: *refusals, "200": { $ref: "#/components/responses/MatchChanged" } }

  /v1/matches/{match}/events:
    parameters: *match
    post:
      <<: *publishing
      operationId: publishEvents
      summary: Publish a batch of events
      parameters: [{ $ref: "#/components/parameters/AfterVersion" }]
      requestBody:
        description: JSON Lines, with an `Event` on each line. One event by itself is therefore plain JSON.
        content:
          application/json: { schema: { $ref: "#/components/schemas/Event" } }
          application/jsonl: { schema: { type: string } }
      responses:
        <<: *refusals
        "200":
          description: The batch is stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/EventsStored" } } }
    get:
      <<: *publishing
      operationId: listEvents
      summary: Read up to 1,000 events back, apart from tracking
      security: [{ publisher: [] }, { publisherPassword: [] }, { operator: [] }, { monitor: [] }]
      parameters:
        - { name: from, in: query, schema: { type: integer }, description: "The `seq` of the first" }
        - { name: id, in: query, schema: { type: string }, description: "Lists only the revisions of this id." }
      responses:
        "200":
          description: The events
          content: { application/json: { schema: { $ref: "#/components/schemas/Events" } } }
        "401": { $ref: "#/components/responses/Unauthorised" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/matches/{match}/delay:
    parameters: *match
    put:
      <<: *publishing
      operationId: setDelay
      summary: State the time from the camera to the origins
      security: [{ operator: [] }]
      parameters: [{ $ref: "#/components/parameters/AfterVersion" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [delay_ms]
              properties: { delay_ms: { type: integer, minimum: 0, maximum: 600000 } }
      responses:
        <<: *refusals
        "200":
          description: It is stored.
          content:
            application/json:
              schema:
                type: object
                required: [match, delay_ms]
                properties: { match: { type: string }, delay_ms: { type: integer } }

  /v1/matches/{match}/end:
    parameters: *match
    post:
      <<: *publishing
      operationId: endMatch
      summary: End the match
      parameters: [{ $ref: "#/components/parameters/AfterVersion" }]
      responses:
        <<: *refusals
        "200":
          description: It has ended.
          content:
            application/json:
              schema:
                type: object
                required: [match, segments]
                properties: { match: { type: string }, segments: { type: integer } }

components:
  parameters:
    Parts:
      name: Touchline-Parts
      in: header
      description: How many parts the chunked body will have
      schema: { type: integer, minimum: 1, maximum: 32 }
    Playlists:
      name: Touchline-Playlists
      in: header
      description: Playlists list only whole segments, though these come in parts.
      schema: { const: whole }

  schemas:
    Published:
      type: object
      required: [segment]
      properties: { segment: { type: integer } }
    Encoder:
      type: object
      required: [encoder, path]
      properties: { encoder: { type: string }, path: { type: string, description: "Where it uploads to" } }
    Uploaded:
      description: It has one of these members.
      type: object
      minProperties: 1
      properties:
        segment: { type: integer, description: "The number that the segment was published under" }
        staged: { const: true, description: "The segment waits, as for its other tracks." }
        match: { type: string, description: "For a file that is not a segment" }
        detail: { type: string, description: "Why the file is left out" }
    Event:
      description: >-
        It has either a `seq`, or a `source` and an `id`. Which other members it needs depends on its type. Common
        variants of these spellings are understood. Other types and members are stored, but not shown.
      type: object
      required: [time, type]
      additionalProperties: true
      properties:
        seq: { type: integer, minimum: 1, description: Its place in the event log }
        amends: { type: integer, description: "The `seq` of the event that this replaces" }
        source: { type: string, description: "The supplier's name" }
        id: { type: string, description: "The supplier's own id for it" }
        revision: { type: integer, minimum: 0, description: A higher one amends the event. }
        amended_by: { type: string, description: "Your own name, to amend another supplier's event" }
        time: { type: [integer, string], description: "Unix milliseconds, or ISO 8601 with a zone" }
        type:
          type: string
          examples: [tracking, goal, card, period, substitution, shootout_kick, retract, added_time, var, figures,
                     lower_third, lineup, heartbeat, deleted]
        team: { $ref: "#/components/schemas/Side" }
        player: { type: string }
        own_goal: { type: boolean }
        colour: { enum: [yellow, second_yellow, red] }
        period: { enum: [first_half, half_time, second_half, extra_first, extra_second, shootout, full_time] }
        "off": { type: string, description: "The player who leaves" }
        "on": { type: string, description: "The player who comes on" }
        scored: { type: boolean }
        ref: { type: [integer, string], description: The `seq` or `id` of the event that is retracted }
        minutes: { type: integer, description: "Of added time" }
        state: { enum: [check, over], description: Of a VAR check }
        figures:
          description: Totals so far, by name
          type: object
          additionalProperties: { type: object, properties: { home: { type: number }, away: { type: number } } }
        text: { type: string, description: "Of a lower third" }
        title: { type: string, description: "Of a lower third" }
        duration_s: { type: number, maximum: 120, description: Of a lower third }
        ball:
          description: In metres from the centre spot
          type: object
          properties: &position { x: { type: number }, y: { type: number } }
        players:
          description: A line-up's ids, or the players in a frame of tracking
          type: array
          maxItems: 64
          items:
            oneOf:
              - { type: string }
              - type: object
                required: [id, team, x, y]
                properties: { <<: *position, id: { type: string }, team: { enum: [home, away, neutral] } }
    EventsStored:
      type: object
      required: [stored_through]
      properties:
        stored_through: { type: integer, description: "The `seq` of the match's last event" }
        repeats: { type: integer, description: "How many events with ids were left out as repeats" }
        not_shown:
          description: Frames of tracking that were taken to be wrong
          type: object
          required: [frames, first]
          properties: { frames: { type: integer }, first: { type: string, description: "What is wrong with it" } }
    Events:
      type: object
      required: [stored_through, events]
      properties:
        stored_through: { type: integer }
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        next: { type: integer, description: "The `from` of the next page" }
        incomplete: { const: true, description: Some numbered events cannot be listed. }
