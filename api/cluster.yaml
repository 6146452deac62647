# The cluster map, and changes to it. docs/operations.md explains them.
paths:
  /v1/cluster:
    get:
      operationId: getClusterMap
      summary: Get the cluster map
      tags: [cluster]
      x-served-by: [origin]
      security: [{ operator: [] }, { monitor: [] }]
      responses: &map
        "200":
          description: The map
          content: { application/json: { schema: { $ref: "#/components/schemas/ClusterMap" } } }
        "401": { $ref: "#/components/responses/Unauthorised" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/cluster/roster:
    put:
      <<: &change
        tags: [cluster]
        x-served-by: [origin]
        security: [{ operator: [] }]
        parameters: [{ $ref: "#/components/parameters/AfterEpoch" }]
        responses:
          <<: *map
          "307": { $ref: "#/components/responses/SendAgain" }
          "404": { $ref: "#/components/responses/NotFound" }
          "409": { $ref: "#/components/responses/Conflict" }
      operationId: setRoster
      summary: Add sites and nodes, or change their addresses
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Roster" } } }

  /v1/cluster/{scope}/{name}/drain:
    parameters: &named
      - { name: scope, in: path, required: true, schema: { enum: [machines, sites] } }
      - name: name
        in: path
        required: true
        description: "The machine's or the site's"
        schema: { type: string }
    post: { <<: *change, operationId: drain, summary: Start to move viewers and data off a machine or a site }

  /v1/cluster/{scope}/{name}/undrain:
    parameters: *named
    post: { <<: *change, operationId: undrain, summary: Put drained machines back in service }

  /v1/cluster/{scope}/{name}/remove:
    parameters: *named
    post: { <<: *change, operationId: remove, summary: "Retire drained machines or an origin, for good" }

  /v1/cluster/{scope}/{name}/drain-for-restart:
    parameters: *named
    post: { <<: *change, tags: [commands], operationId: drainForRestart, summary: Drain for a restart }

components:
  schemas:
    Site:
      type: object
      required: [name, x, y]
      properties: { name: { type: string }, x: { type: number }, y: { type: number } }
    Node:
      type: object
      required: [name, role, url, peer_address]
      properties:
        name: { type: string }
        role: { enum: [edge, origin] }
        site: { type: [string, "null"], description: "It is null for an origin." }
        region: { type: string, description: "Of an origin" }
        url: { type: string }
        peer_address: { type: string }
        etcd:
          type: object
          required: [name, client_url, peer_url]
          properties: { name: { type: string }, client_url: { type: string }, peer_url: { type: string } }
        state: { enum: [active, dead, draining, removed] }
        silent: { type: boolean, description: "It has not been heard for 20 s." }
        heard_ms_ago: { type: [integer, "null"] }
        shards: { type: integer, description: "How many it holds" }
        barred: { const: true, description: It was removed after the backup that was restored. }
        stranded: { enum: [spare, needed], description: "It is drained, but its shards cannot move." }
    Roster:
      description: Sites and nodes as the map gives them, with new ones last
      type: object
      required: [sites, nodes]
      properties: &roster
        origin_rtt_ms: { type: integer }
        sites: { type: array, items: { $ref: "#/components/schemas/Site" } }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
    ClusterMap:
      type: object
      required: [epoch, origin_rtt_ms, sites, nodes, short_shards]
      properties:
        epoch: { type: integer, description: "The value for `after`" }
        <<: *roster
        short_shards: { type: integer, description: "How many shards lack replicas" }
        was_revoked: { type: boolean, description: "After a change to one member, how it was before" }
        were_revoked: { type: integer, description: "After a change to `subs`, how many were revoked before" }
