# What a CDN fetches. docs/cdn.md explains it.
paths:
  /v1/shared/{match_id}/{tag}/{track}/{file}:
    parameters:
      - &match_id { name: match_id, in: path, required: true, schema: { type: integer } }
      - &tag { name: tag, in: path, required: true, schema: { type: integer } }
      - &track { name: track, in: path, required: true, schema: { type: integer } }
      - &file { name: file, in: path, required: true, schema: { type: string, pattern: '^\d+\.(m4s|mp4)$' } }
    get: &object
      operationId: getSharedObject
      summary: Get a plain segment, or an initialisation segment
      description: Edges give viewers these paths. An answer never changes. A cluster with no CDN answers 404.
      tags: [cdn]
      x-served-by: [edge]
      security: [{ cdn: [] }]
      responses:
        "200":
          description: The media
          content: { video/mp4: {}, audio/mp4: {} }
        "401": { $ref: "#/components/responses/Unauthorised" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        "503": { $ref: "#/components/responses/Unavailable" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/shared/{match_id}/{tag}/{track}/{form}/{file}:
    parameters:
      - *match_id
      - *tag
      - *track
      - name: form
        in: path
        required: true
        description: "Spells the combination, the mark or the ads."
        schema: { type: string }
      - *file
    get: { <<: *object, operationId: getSharedVariant, summary: Get a segment with overlays in its picture or with ads }
