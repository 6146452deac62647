# Sponsors, packages and ad breaks. docs/overlays.md, sponsorship.md and ads.md explain them.
paths:
  /v1/matches/{match}/sponsors:
    parameters: &match [{ $ref: "#/components/parameters/Match" }]
    get:
      operationId: listSponsors
      summary: List the sponsors and packages
      tags: [sponsorship]
      x-served-by: [edge, origin]
      security: [{ member: [] }, { operator: [] }, { monitor: [] }, { publisher: [] }]
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200":
          description: Those that have not been withdrawn
          headers:
            Touchline-State: { required: true, schema: { enum: [open, ended] } }
          content: { application/json: { schema: { $ref: "#/components/schemas/Sponsors" } } }

  /v1/matches/{match}/sponsors/{sponsor}:
    parameters: &sponsor
      - { $ref: "#/components/parameters/Match" }
      - { name: sponsor, in: path, required: true, schema: { type: string } }
    put:
      <<: &change
        tags: [sponsorship]
        x-served-by: [origin]
        security: [{ operator: [] }]
        parameters: [{ $ref: "#/components/parameters/AfterVersion" }]
      operationId: setSponsor
      summary: Add a sponsor, or replace its details
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SponsorDetails" } } }
      responses:
        <<: &sponsor_changed
          <<: &conflicts
            <<: *refusals
            "307": { $ref: "#/components/responses/SendAgain" }
            "409": { $ref: "#/components/responses/Conflict" }
            "422": { $ref: "#/components/responses/Unusable" }
          "200":
            description: It is stored.
            content: { application/json: { schema: { $ref: "#/components/schemas/SponsorChanged" } } }
        "201":
          description: It has been added.
          content: { application/json: { schema: { $ref: "#/components/schemas/SponsorChanged" } } }
    delete:
      <<: *change
      operationId: withdrawSponsor
      summary: Withdraw a sponsor, and keep its impressions
      responses: &gone { <<: *conflicts, "204": { description: It is gone. } }

  /v1/matches/{match}/sponsors/{sponsor}/logo:
    parameters: *sponsor
    get:
      operationId: getLogo
      summary: Get a sponsor's logo
      tags: [sponsorship]
      x-served-by: [edge, origin]
      security: []
      parameters: [{ $ref: "#/components/parameters/ImageVersion" }]
      responses:
        "200": { $ref: "#/components/responses/Image" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      <<: *change
      operationId: setLogo
      summary: Set a sponsor's logo
      requestBody: { $ref: "#/components/requestBodies/Image" }
      responses: *sponsor_changed
    delete: { <<: *change, operationId: removeLogo, summary: Remove a sponsor's logo, responses: *gone }

  /v1/matches/{match}/packages:
    parameters: *match
    get:
      <<: &reading
        tags: [sponsorship]
        x-served-by: [origin]
        security: [{ operator: [] }, { monitor: [] }]
      operationId: listPackages
      summary: List the packages
      responses:
        <<: *refusals
        "200":
          description: The packages, by id
          content: { application/json: { schema: { $ref: "#/components/schemas/Packages" } } }

  /v1/matches/{match}/packages/{package}:
    parameters:
      - { $ref: "#/components/parameters/Match" }
      - { name: package, in: path, required: true, schema: { type: string } }
    put:
      <<: *change
      operationId: setPackage
      summary: Create or replace a package of sponsors that take turns
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Package" } } }
      responses:
        <<: *conflicts
        "200":
          description: It is stored.
          content: { application/json: { schema: { $ref: "#/components/schemas/PackageChanged" } } }
        "201":
          description: It has been added.
          content: { application/json: { schema: { $ref: "#/components/schemas/PackageChanged" } } }
    delete: { <<: *change, operationId: withdrawPackage, summary: Withdraw a package, responses: *gone }

  /v1/matches/{match}/periods:
    parameters: *match
    get:
      <<: *reading
      operationId: listPeriods
      summary: List the segments of each period of play
      responses:
        <<: *refusals
        "200":
          description: The periods so far
          content: { application/json: { schema: { $ref: "#/components/schemas/Periods" } } }

  /v1/matches/{match}/creatives/{creative}:
    parameters:
      - { $ref: "#/components/parameters/Match" }
      - { name: creative, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    put:
      <<: *change
      operationId: uploadCreative
      summary: Encode an ad for every track, and store it
      description: Start the match's encoder first. The answer can take as long as the ad lasts.
      requestBody:
        description: A video file of up to 256 MiB and two minutes
        required: true
        content: { application/octet-stream: {} }
      responses:
        <<: *conflicts
        "200":
          description: It replaces one, or was stored already.
          content: { application/json: { schema: { $ref: "#/components/schemas/Creative" } } }
        "201":
          description: It has been added.
          content: { application/json: { schema: { $ref: "#/components/schemas/Creative" } } }
    delete:
      <<: *change
      operationId: withdrawCreative
      summary: Withdraw a creative, and keep its counts
      responses: *gone

  /v1/matches/{match}/ads:
    parameters: *match
    get:
      <<: *reading
      operationId: getAds
      summary: Get the creatives, the plan and the latest break
      responses:
        <<: *refusals
        "200": &advertising
          description: The match's advertising
          content: { application/json: { schema: { $ref: "#/components/schemas/Advertising" } } }
    put:
      <<: *change
      operationId: planAds
      summary: Set who gets which ads, from the next break
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/AdPlan" } } }
      responses: { <<: *conflicts, "200": *advertising }

  /v1/matches/{match}/breaks:
    parameters: *match
    post:
      <<: *change
      operationId: startBreak
      summary: Start an ad break at the next segment
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_s]
              properties: { duration_s: { type: number, minimum: 1, maximum: 1200 } }
      responses:
        <<: *conflicts
        "200":
          description: That break is running already.
          content: { application/json: { schema: { $ref: "#/components/schemas/Break" } } }
        "201":
          description: It has started.
          content: { application/json: { schema: { $ref: "#/components/schemas/Break" } } }
    delete:
      <<: *change
      operationId: endBreak
      summary: Return to the match at the next segment
      responses: { <<: *conflicts, "204": { description: No break is running now. } }

components:
  schemas:
    SponsorDetails:
      type: object
      properties: &details
        text: { type: string }
        colour: { type: string, description: "#rgb, #rrggbb or a common CSS name" }
        click: { type: string, maxLength: 1024, description: A link }
    Sponsors:
      type: object
      required: [sponsors, allowed]
      properties:
        sponsors:
          type: object
          additionalProperties:
            type: object
            properties:
              <<: *details
              logo: { type: string, description: "A path on any edge" }
              package: { const: true }
        allowed: { type: array, items: { type: string }, description: Those that the token may choose }
        none_allowed: { const: true, description: The token may choose no sponsor at all. }
    SponsorChanged:
      type: object
      required: [match, sponsor]
      properties: { match: { type: string }, sponsor: { type: string } }
    PackageChanged:
      type: object
      required: [match, package]
      properties: { match: { type: string }, package: { type: string } }
    Packages:
      type: object
      required: [packages]
      properties:
        packages: { type: object, additionalProperties: { $ref: "#/components/schemas/Package" } }
    Package:
      type: object
      properties:
        rotate_s: { type: integer, description: "The length of a turn, which is 30 unless given" }
        goals_by_s: { type: integer, description: "How far into the video the goals should be met" }
        sponsors:
          type: array
          maxItems: 32
          items:
            type: object
            required: [sponsor]
            properties:
              sponsor: { type: string }
              weight: { type: integer, minimum: 1, maximum: 1000 }
              countries: &countries { type: array, items: { $ref: "#/components/schemas/Country" } }
              cap_s: { type: integer, description: "The most time for it in one session" }
              goal: { type: integer, description: "The impressions that it is to have" }
        moments:
          type: array
          maxItems: 32
          items:
            type: object
            required: [sponsor, after]
            properties:
              sponsor: { type: string }
              weight: { type: integer, minimum: 1, maximum: 1000 }
              after: { enum: [goal, card, substitution, shootout_kick] }
              duration_s: { type: integer, description: "20 unless given" }
              countries: *countries
    Periods:
      type: object
      required: [periods, match_id]
      properties:
        match_id: { type: integer, description: "Tells matches of one name apart." }
        periods:
          type: array
          items:
            type: object
            required: [period, first, segments, duration_ms]
            properties:
              period: { type: [string, "null"], description: "It is null for what comes before the first." }
              first: { type: integer }
              segments: { type: integer }
              duration_ms: { type: integer }
    Creative:
      type: object
      required: [creative, duration_s, bytes]
      properties: { creative: { type: string }, duration_s: { type: number }, bytes: { type: integer } }
    Break:
      type: object
      required: [break, duration_s, first_segment, end_segment]
      properties:
        break: { type: integer, description: "Its number, from 1" }
        duration_s: { type: number }
        first_segment: { type: integer }
        end_segment: { type: integer }
    HouseAd:
      type: object
      required: [creative]
      properties:
        creative: { type: string }
        weight: { type: integer }
        countries: *countries
        languages: { type: array, items: { type: string } }
    AdServer:
      type: object
      required: [url]
      properties:
        url: { type: [string, "null"], description: "A VAST URL with macros. It is null for the monitor." }
        requests_per_s: { type: integer, description: "For all the edges together" }
        hosts: { type: array, items: { type: string }, description: Other hosts that edges may fetch from }
    AdPlan:
      type: object
      properties:
        ads: { type: array, items: { $ref: "#/components/schemas/HouseAd" } }
        vast: { $ref: "#/components/schemas/AdServer" }
    Advertising:
      type: object
      required: [creatives, ads, latest_break]
      properties:
        creatives: { type: array, items: { $ref: "#/components/schemas/Creative" } }
        ads:
          description: It is null until there is a plan.
          type: [array, "null"]
          items: { $ref: "#/components/schemas/HouseAd" }
        vast: { $ref: "#/components/schemas/AdServer" }
        latest_break: { oneOf: [{ $ref: "#/components/schemas/Break" }, { type: "null" }] }
