# Matches, and their looks and rights. docs/overlays.md, on-air.md and rights.md explain them.
paths:
  /v1/matches:
    get:
      <<: &reading
        tags: [matches]
        x-served-by: [origin]
        security: [{ operator: [] }, { monitor: [] }]
      operationId: listMatches
      summary: List the matches
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200":
          description: The matches
          content: { application/json: { schema: { $ref: "#/components/schemas/Matches" } } }

  /v1/matches/{match}:
    parameters: &match [{ $ref: "#/components/parameters/Match" }]
    get:
      <<: &for_members
        tags: [matches]
        x-served-by: [edge, origin]
        security: [{ member: [] }, { operator: [] }, { monitor: [] }, { publisher: [] }]
      operationId: getCatalogue
      summary: Get the catalogue that viewers choose from
      responses:
        <<: *refusals
        "200":
          description: The catalogue, with the names that the match was created with
          headers: &state
            Touchline-State: { required: true, schema: { enum: [open, ended] } }
          content: { application/json: { schema: { $ref: "#/components/schemas/Catalogue" } } }
        "403": { $ref: "#/components/responses/Forbidden" }
    put:
      <<: &change
        tags: [matches]
        x-served-by: [origin]
        security: [{ operator: [] }]
        parameters: [{ $ref: "#/components/parameters/AfterVersion" }]
      operationId: createMatch
      summary: Create a match
      description: It gets 502 if the match needs a key service that fails.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Catalogue" } } }
      responses:
        <<: &changed
          <<: &conflicts
            <<: *refusals
            "307": { $ref: "#/components/responses/SendAgain" }
            "409": { $ref: "#/components/responses/Conflict" }
            "422": { $ref: "#/components/responses/Unusable" }
          "200": { $ref: "#/components/responses/MatchChanged" }
        "201": { $ref: "#/components/responses/MatchChanged" }
    delete:
      <<: *change
      operationId: deleteMatch
      summary: Delete a match, with its sessions and impressions
      parameters:
        - { $ref: "#/components/parameters/AfterVersion" }
        - name: force
          in: query
          description: "The match need only have ended. Otherwise its totals must be final."
          schema: { type: boolean }
      responses: { <<: *conflicts, "204": { description: It is gone. } }

  /v1/matches/{match}/result:
    parameters: *match
    get:
      <<: *for_members
      operationId: getResult
      summary: Get the result
      responses:
        <<: *refusals
        "200":
          description: The result
          headers: *state
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }

  /v1/matches/{match}/players:
    parameters: *match
    get:
      <<: *for_members
      operationId: getPlayers
      summary: Get the players' names
      responses:
        <<: *refusals
        "200":
          description: The names in force
          headers: *state
          content: { application/json: { schema: { $ref: "#/components/schemas/Players" } } }
    put:
      <<: *change
      operationId: setPlayers
      summary: Replace all the players' names
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Players" } } }
      responses: *changed

  /v1/matches/{match}/theme:
    parameters: *match
    get:
      <<: *for_members
      operationId: getTheme
      summary: Get the theme
      responses:
        <<: *refusals
        "200":
          description: The theme in force
          headers: *state
          content: { application/json: { schema: { $ref: "#/components/schemas/Theme" } } }
    put:
      <<: *change
      operationId: setTheme
      summary: Replace the theme
      description: Whatever it leaves out is as the match was created.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Theme" } } }
      responses: *changed

  /v1/matches/{match}/teams:
    parameters: *match
    get:
      <<: *for_members
      operationId: getTeams
      summary: Get the teams
      responses:
        <<: *refusals
        "200":
          description: The teams as they are shown now
          headers: *state
          content: { application/json: { schema: { $ref: "#/components/schemas/Teams" } } }

  /v1/matches/{match}/teams/{side}/crest:
    parameters:
      - { $ref: "#/components/parameters/Match" }
      - { name: side, in: path, required: true, schema: { $ref: "#/components/schemas/Side" } }
    get:
      operationId: getCrest
      summary: Get a team's crest
      tags: [matches]
      x-served-by: [edge, origin]
      security: []
      parameters: [{ $ref: "#/components/parameters/ImageVersion" }]
      responses:
        "200": { $ref: "#/components/responses/Image" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      <<: *change
      operationId: setCrest
      summary: Set a team's crest
      requestBody: { $ref: "#/components/requestBodies/Image" }
      responses: *changed
    delete: { <<: *change, operationId: removeCrest, summary: Remove a team's crest, responses: *changed }

  /v1/matches/{match}/rights:
    parameters: *match
    get:
      <<: *reading
      operationId: getTerritories
      summary: Get the match's territories
      responses:
        <<: *refusals
        "200": &territories
          description: The rule in force
          content: { application/json: { schema: { $ref: "#/components/schemas/Territories" } } }
    put:
      <<: *change
      operationId: setTerritories
      summary: Replace the match's territories
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Territories" } } }
      responses: { <<: *changed, "200": *territories }

  /v1/matches/{match}/mark:
    parameters: *match
    get:
      <<: *reading
      operationId: listMarks
      summary: List the last 32 marks
      responses:
        <<: *refusals
        "200":
          description: The marks
          content: { application/json: { schema: { $ref: "#/components/schemas/Marks" } } }
    put:
      <<: *change
      operationId: setMark
      summary: Mark every session's picture for a while, to trace a restream
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_s]
              properties: { duration_s: { type: integer, minimum: 0, maximum: 3600, description: 0 ends it. } }
      responses:
        <<: *changed
        "200":
          description: It is stored.
          content:
            application/json:
              schema:
                type: object
                required: [match, duration_s]
                properties: { match: { type: string }, duration_s: { type: integer } }

components:
  schemas:
    Matches:
      type: object
      required: [matches]
      properties:
        matches:
          type: array
          items:
            type: object
            required: [match, state, segments, ended, final, version]
            properties:
              match: { type: string }
              state: { enum: [waiting, live, ended, replay] }
              segments: { type: integer }
              ended: { type: [integer, "null"], description: "When it ended" }
              final: { type: boolean, description: "Whether its totals are final" }
              version: { type: integer, description: "The value for `after`" }
    Picture: { enum: [cards, moments, clean], description: "A choice of picture, where the catalogue has one" }
    Catalogue:
      type: object
      required: [languages, stats, sponsors]
      properties:
        languages: { type: array, minItems: 1, maxItems: 1000, items: { type: string }, description: BCP 47 tags }
        stats:
          type: array
          minItems: 1
          maxItems: 1000
          items: { type: string, examples: [none, score, possession, distance, speed, radar, "figure:xg", "player:h9"] }
        sponsors: { type: array, maxItems: 1000, items: { type: string } }
        teams: { $ref: "#/components/schemas/Teams" }
        players: { $ref: "#/components/schemas/Players" }
        compositor: { enum: [metadata, pixels], description: "`pixels` puts the overlays in the picture." }
        pictures: { type: array, items: { $ref: "#/components/schemas/Picture" } }
        ad_free_pictures: { type: array, items: { $ref: "#/components/schemas/Picture" } }
        billing: { enum: [acknowledged, delivered], description: "`delivered` bills what stock players took too." }
        cost: { type: integer, description: "Rounds of hashing that stand in for drawing an overlay" }
        rewind_s: { type: integer, description: "How far back viewers may go" }
        max_segment_s: { type: integer, maximum: 60, description: The encoder's longest segment }
        max_kbit_s: { type: integer, description: "The highest rendition's rate, with its sound" }
        protection:
          type: object
          required: [scheme]
          properties:
            scheme: { const: cbcs }
            rotate_s: { type: integer, maximum: 86400, description: Each key serves at least this much video. }
            cpix_url: { type: string, writeOnly: true, description: The key service }
            content_id: { type: string, writeOnly: true, description: What the key service calls the match }
            drm_systems: { type: array, writeOnly: true, items: { enum: [widevine, playready, fairplay, clearkey] } }
    Teams:
      type: object
      properties:
        home: { $ref: "#/components/schemas/Team" }
        away: { $ref: "#/components/schemas/Team" }
    Team:
      type: object
      properties:
        name: { type: string }
        short: { type: string, description: "Three or four letters" }
        colour: { type: string, description: "#rgb, #rrggbb or a common CSS name" }
        crest: { type: string, readOnly: true, description: A path on any edge }
    Players:
      description: Each player's name, by id
      type: object
      maxProperties: 128
      additionalProperties:
        oneOf:
          - { type: string }
          - { type: object, required: [name], properties: { name: { type: string }, short: { type: string } } }
    Theme:
      type: object
      properties:
        teams: { $ref: "#/components/schemas/Teams" }
        font: { type: string, description: "A family that is installed on every node" }
        colours:
          type: object
          properties:
            panel: { type: string }
            label: { type: string }
            accent: { type: string }
            text: { type: string }
        phrases:
          description: By language, the phrases that replace built-in ones
          type: object
          additionalProperties: { type: object, additionalProperties: { type: string } }
    Score:
      type: object
      required: [home, away]
      properties: { home: { type: integer }, away: { type: integer } }
    Result:
      description: While the match runs, it has only `ended`.
      type: object
      required: [ended]
      properties:
        ended: { type: boolean }
        score: { $ref: "#/components/schemas/Score" }
        teams: { $ref: "#/components/schemas/Teams" }
        shootout: { $ref: "#/components/schemas/Score" }
        shootout_kicks:
          description: Whether each of a side's last 32 kicks was scored
          type: object
          properties:
            home: { type: array, items: { type: boolean } }
            away: { type: array, items: { type: boolean } }
    Territories:
      description: One list of countries. An empty `deny` lifts the rule.
      oneOf:
        - type: object
          required: [allow]
          properties: { allow: &countries { type: array, items: { $ref: "#/components/schemas/Country" } } }
        - type: object
          required: [deny]
          properties:
            deny: *countries
            unknown: { enum: [allow, deny], description: For viewers whose country is not known }
    Marks:
      type: object
      required: [marks]
      properties:
        marks:
          type: array
          items:
            type: object
            required: [key, first, segments, left_ms]
            properties:
              key: { type: [string, "null"], description: "In hex. It is null for the monitor." }
              first: { type: integer }
              segments: { type: integer }
              left_ms: { type: integer }
