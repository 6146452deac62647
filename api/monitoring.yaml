# Health, metrics, status and pages. docs/monitoring.md explains them.
paths:
  /healthz:
    get:
      <<: &public { tags: [monitoring], x-served-by: [edge, origin], security: [] }
      operationId: getHealth
      summary: Check that the node is healthy
      description: Any method gets the same answer.
      responses: &health
        "200":
          description: It is.
          headers: &clocks
            Touchline-Now: { schema: { type: integer }, description: "The node's own time" }
            Touchline-Cluster-Time: { schema: { type: integer }, description: "The cluster's time, if it is known" }
            X-Load-Balancing-Endpoint-Weight: { schema: { type: integer }, description: "At `/readyz`, the edge's room" }
          content:
            application/json:
              schema: { type: object, required: [healthy], properties: { healthy: { const: true } } }
        "503":
          description: It is not, and `detail` says why.
          headers: *clocks
          content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
        default: { $ref: "#/components/responses/Problem" }

  /readyz:
    get:
      <<: *public
      operationId: getReadiness
      summary: Check that a load balancer should send viewers here
      description: Any method gets the same answer, and so does `OPTIONS /`.
      responses: *health

  /healthz/metrics:
    get:
      <<: *public
      operationId: getHealthMetrics
      summary: Get only the gauges that say why a node is unhealthy
      responses:
        "200": &metrics
          description: Prometheus's text format
          content: { text/plain: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Problem" }

  /metrics:
    get:
      <<: *public
      operationId: getMetrics
      summary: Get the node's metrics
      security: &readers [{ operator: [] }, { monitor: [] }]
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "200": *metrics
        "307":
          description: The node cannot check a scraper's token, and sends it to `/healthz/metrics`.
          headers: &location { Location: { required: true, schema: { type: string } } }
          content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }

  /v1/status:
    get:
      <<: *public
      operationId: getStatus
      summary: Get what the control room shows
      security: *readers
      responses:
        <<: *refusals
        "200":
          description: The figures of the last 4 s
          headers:
            Touchline-Age: { schema: { type: integer }, description: "At an edge, how many ms old its copy is" }
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }

  /v1/status/machines:
    get:
      <<: &at_origins { tags: [monitoring], x-served-by: [origin], security: *readers }
      operationId: listMachines
      summary: Get each edge's figures
      responses:
        <<: *refusals
        "200":
          description: Those in trouble come first.
          content: { application/json: { schema: { $ref: "#/components/schemas/Machines" } } }

  /v1/cluster/targets:
    get:
      <<: *at_origins
      operationId: listTargets
      summary: List the nodes for Prometheus's `http_sd_configs`
      responses:
        <<: *refusals
        "200":
          description: A group for each node
          content: { application/json: { schema: { $ref: "#/components/schemas/Targets" } } }

  /v1/openapi.json:
    get:
      <<: *public
      operationId: getDescription
      summary: Get this description
      responses:
        "200":
          description: OpenAPI 3.1
          content: { application/json: { schema: { type: object, additionalProperties: true } } }
        default: { $ref: "#/components/responses/Problem" }

  /:
    get:
      <<: *public
      operationId: openControlRoom
      summary: Go to the control room
      responses:
        "307": { description: To its page, headers: *location }
        default: { $ref: "#/components/responses/Problem" }

  /ui/{file}:
    parameters:
      - name: file
        in: path
        required: true
        schema: { type: string, examples: [watch.html, control.html, player.js] }
    get:
      <<: *public
      operationId: getPage
      summary: Get a file of the watch page, the control room or the player module
      responses:
        "200":
          description: The file
          content: { text/html: {}, text/javascript: {}, text/css: {}, image/svg+xml: {} }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Problem" }

components:
  schemas:
    Machine:
      type: object
      required: [name, site, slowdown, state, viewers, capacity, limit]
      properties:
        name: { type: string }
        site: { type: string }
        slowdown: { type: [number, "null"], description: "How many times as long its work takes as it should" }
        <<: &figures
          state: { enum: [down, degraded, slow, plain, full, unknown, draining, ok] }
          short_of: { type: [string, "null"], description: "What limits it" }
          viewers: { type: integer }
          capacity: { type: integer }
          limit: { type: integer }
          limit_with_reserve: { type: integer }
          delay_ms: { type: [integer, "null"] }
          wait_p50_ms: { type: [integer, "null"] }
          wait_p99_ms: { type: [integer, "null"] }
          segments_per_s: { type: number }
          plain_share: { type: number }
          joins_per_s: { type: number }
          refused_per_s: { type: number }
          feed_lag_ms: { type: [integer, "null"] }
    Machines:
      type: object
      required: [machines]
      properties:
        machines: { type: array, items: { $ref: "#/components/schemas/Machine" } }
    NetworkStatus:
      type: object
      required: [state, machines, machines_up, viewers, capacity, limit, short_shards, keys_generation]
      properties:
        <<: &of_several
          <<: *figures
          machines: { type: integer }
          machines_up: { type: integer }
        short_shards: { type: integer }
        keys_generation: { type: integer }
    SiteStatus:
      type: object
      required: [name, x, y, state, machines, machines_up, viewers, capacity, limit, silent, unhealthy, slow,
                 draining, drained, guests]
      properties:
        name: { type: string }
        x: { type: number }
        y: { type: number }
        <<: *of_several
        silent: &names { type: array, items: { type: string } }
        unhealthy: &troubled
          type: array
          items:
            type: object
            required: [name, problem]
            properties: { name: { type: string }, problem: { type: string } }
        slow: *troubled
        draining:
          type: array
          items:
            type: object
            required: [name, shards, viewers]
            properties:
              name: { type: string }
              shards: { type: integer }
              viewers: { type: [integer, "null"] }
              holds_deliveries: { const: true }
              silent: { const: true }
        drained: *names
        guests: { type: object, additionalProperties: { type: integer }, description: Viewers by their home site }
    MatchStatus:
      type: object
      required: [name, segments, ended, state]
      properties:
        name: { type: string }
        segments: { type: integer }
        ended: { type: boolean }
        state: { enum: [waiting, live, lagging, stalled, ended] }
        viewers: { type: integer }
        plain_share: { type: number }
        slow_share: { type: number }
        stalls_per_s: { type: number }
        newest_age_ms: { type: integer }
        lag_ms: { type: integer }
        events_age_ms: { type: integer }
        discontinuities: { type: integer }
        silent_suppliers: { type: integer }
        empty_tracks: *names
        goes_without: *names
        left_out: *names
    Status:
      type: object
      required: [time, seen_by, epoch, protocol, network, sites, origins, etcd, matches, lost, problems, unready,
                 shared_sessions]
      properties:
        time: { type: integer }
        seen_by: { type: string, description: "The origin that gathered it" }
        epoch: { type: integer }
        protocol: { type: integer, description: "The number of the protocol between nodes" }
        nodes_of_other_protocols: { type: integer }
        network: { $ref: "#/components/schemas/NetworkStatus" }
        sites: { type: array, items: { $ref: "#/components/schemas/SiteStatus" } }
        matches: { type: array, items: { $ref: "#/components/schemas/MatchStatus" } }
        problems: *names
        unready: { type: array, items: { type: string }, description: The URLs of up to 32 nodes that are not ready }
        origins:
          type: array
          items:
            type: object
            required: [name, url, state]
            properties:
              name: { type: string }
              url: { type: string }
              region: { type: string }
              state: { enum: [ok, unhealthy, down, unknown] }
              problem: { type: string }
        etcd:
          type: array
          items:
            type: object
            required: [name, state, answered_ms_ago]
            properties:
              name: { type: string }
              state: { enum: [ok, down, unknown] }
              answered_ms_ago: { type: [integer, "null"] }
        lost:
          description: Impressions that were lost with every copy of their shard
          type: array
          items:
            type: object
            required: [match, shard, impressions]
            properties:
              match: { type: string }
              shard: { type: [integer, "null"] }
              impressions: { type: integer }
        shared_sessions:
          description: The 20 sessions that ask for most copies
          type: array
          items:
            type: object
            required: [session, match, member, copies]
            properties:
              session: { $ref: "#/components/schemas/SessionId" }
              match: { type: string }
              member: { type: [string, "null"] }
              copies: { type: number }
    Targets:
      type: array
      items:
        type: object
        required: [targets, labels]
        properties:
          targets: *names
          labels: { type: object, additionalProperties: { type: string } }
