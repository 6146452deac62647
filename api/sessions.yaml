# Joining, and the routes under a session's URL. docs/api.md explains them.
paths:
  /v1/matches/{match}/sessions:
    parameters: [{ $ref: "#/components/parameters/Match" }]
    post:
      operationId: join
      summary: Join a match
      tags: [sessions]
      x-served-by: [edge]
      security: [{ member: [] }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Choices" } } }
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "403": { $ref: "#/components/responses/Forbidden" }
          "410": { $ref: "#/components/responses/Gone" }
          "421": { $ref: "#/components/responses/Misdirected" }
          "429": { $ref: "#/components/responses/TooMany" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "201":
          description: The session
          content: { application/json: { schema: { $ref: "#/components/schemas/Joined" } } }
        "404": { $ref: "#/components/responses/NotFound" }
        "422": { $ref: "#/components/responses/Unusable" }

  /v1/s/{token}:
    parameters: &token [{ $ref: "#/components/parameters/Token" }]
    delete:
      <<: &viewer { tags: [sessions], x-served-by: [edge], security: [] }
      operationId: leave
      summary: Free the viewer's slot
      description: Send it to the edge now in use. The session can still be resumed later.
      responses:
        <<: *refusals
        "204": { description: The slot is free. }

  /v1/s/{token}/{segment}.m4s:
    parameters: [{ $ref: "#/components/parameters/Token" }, { $ref: "#/components/parameters/Segment" }]
    get: &segment
      <<: *viewer
      operationId: getSegment
      summary: Get a segment
      description: A request for a segment that does not exist yet is held until it does.
      parameters:
        - name: wait
          in: query
          description: "For how many ms the request may be held, up to 25 s"
          schema: { type: integer }
        - name: ack
          in: query
          description: "Up to 256 receipts, with commas between. Bad ones are ignored."
          schema: { type: string }
        - name: part
          in: query
          description: "Asks for only that part. Parts are numbered from 0."
          schema: { type: integer }
        - name: stream
          in: query
          description: "Asks for the parts as they are made. It cannot go with `part`."
          schema: { const: 1 }
        - name: rendition
          in: query
          description: "Asks for that track. With `any`, a full edge may send a lower one."
          schema: { oneOf: [{ type: integer }, { const: any }] }
        - name: gap
          in: query
          description: "Answers a gap with a `styp` box of the brand `miss`, and not with 404."
          schema: { const: empty }
        - name: counted
          in: query
          description: "For ffmpeg's DASH. It redirects to the segment that is next by the player's cookies."
          schema: { const: 1 }
        - name: cdn
          in: query
          description: "The app can fetch its video from the CDN, or the CDN has failed it."
          schema: { enum: ["1", failed] }
        - name: hedge
          in: query
          description: "The player is still waiting for the edge in `from` (1), or cannot reach it (2)."
          schema: { enum: [1, 2] }
        - name: from
          in: query
          description: "With `hedge=1`, the HOST:PORT of the player's own edge"
          schema: { type: string }
        - { name: CMCD, in: query, schema: { type: string }, description: "The player's report, as in CTA-5004" }
      responses:
        <<: *refusals
        "200":
          description: Two `emsg` boxes, which hold the receipt and the overlay's descriptor, and then the media
          headers: &delivery
            Touchline-Site: { schema: { type: string }, description: "The site that sent it" }
            Touchline-Arrived: { schema: { type: integer }, description: "When the segment reached the site" }
            Touchline-Age: { schema: { type: integer }, description: "For how many ms the site had it before the request" }
            Touchline-Track: { schema: { type: integer }, description: "Which track was sent" }
            Touchline-Blackout: { schema: { type: integer }, description: "The segment's number, if it is a slate" }
            Touchline-Stream: { schema: { type: string }, description: "The body is a stream of parts." }
            Touchline-Video: { schema: { type: string }, description: "The video's URL at the CDN. The body has only the boxes." }
            Touchline-Acked: { schema: { type: string }, description: "The segments whose impressions are now confirmed" }
            Touchline-Load: { schema: { enum: [slow, full] }, description: "Its viewers wait, or it admits no more." }
            Touchline-Pause: { schema: { type: integer }, description: "How many ms to leave before the next request" }
            Touchline-Wait: { schema: { type: integer }, description: "How many ms to wait before hedging" }
            Touchline-Move: { schema: { type: integer }, description: "Asks a load balancer to move the viewer" }
          content: &media { video/mp4: {}, audio/mp4: {} }
        "204":
          description: "`wait` ran out, or the fallback declines a hedge."
          headers:
            <<: *delivery
            Touchline-Stay: { schema: { const: 1 }, description: "Keep waiting for your own edge." }
        "307": &moved
          description: The viewer has been moved, or this is at the CDN. Follow `Location`.
          headers:
            <<: *delivery
            Location: { required: true, schema: { type: string } }
            Touchline-Ads: { schema: { type: string }, description: "In a break, the creatives that the CDN will send" }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/init.mp4:
    parameters: *token
    get: &init
      <<: *viewer
      operationId: getInit
      summary: Get the initialisation segment
      parameters:
        - { name: v, in: query, schema: { type: string }, description: "Which one, as a playlist names it" }
        - name: key
          in: query
          description: "The id of its key, as a playlist names it"
          schema: { type: string }
        - name: alternative
          in: query
          description: "Marks the track as not the default, which ffmpeg needs."
          schema: { const: 1 }
      responses:
        <<: *refusals
        "200":
          description: The initialisation segment
          content: *media
        "307": *moved
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/master.m3u8:
    parameters: *token
    get:
      <<: *viewer
      operationId: getMasterPlaylist
      summary: Get the HLS master playlist
      parameters:
        - name: start
          in: query
          description: "The segment to start at, in a match that can be rewound"
          schema: { type: integer }
        - name: keys
          in: query
          description: "Gives Clear Key's tag in place of `identity`."
          schema: { const: clearkey }
      responses: &playlist
        <<: *refusals
        "200":
          description: The playlist
          headers: &listing
            Touchline-Site: { schema: { type: string }, description: "The site that sent it" }
            Touchline-Node: { schema: { type: string }, description: "The edge that sent it" }
            Touchline-Tracks: { schema: { type: string }, description: "Changes when the live encoder's tracks do." }
            Touchline-Move: { schema: { type: integer }, description: "Asks a load balancer to move the viewer" }
          content: { application/vnd.apple.mpegurl: { schema: { type: string } } }
        "307": *moved
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/live.m3u8:
    parameters: *token
    get: &live
      <<: *viewer
      operationId: getPlaylist
      summary: Get the HLS media playlist
      parameters:
        - { name: _HLS_msn, in: query, schema: { type: integer }, description: "Waits for that segment." }
        - { name: _HLS_part, in: query, schema: { type: integer }, description: "Waits for that part of it." }
        - { name: _HLS_skip, in: query, schema: { type: string }, description: "Asks for a delta update." }
        - name: from
          in: query
          description: "Leaves out the segments before this one."
          schema: { type: integer }
        - name: since
          in: query
          description: "Lists every segment from this one that the edge keeps."
          schema: { type: integer }
        - name: start
          in: query
          description: "Lists from this segment, in a match that can be rewound."
          schema: { type: integer }
        - name: until
          in: query
          description: "With `start`, lists no further than this segment."
          schema: { type: integer }
        - name: keys
          in: query
          description: "Gives Clear Key's tag in place of `identity`."
          schema: { const: clearkey }
      responses: *playlist

  /v1/s/{token}/iframes.m3u8:
    parameters: *token
    get: { <<: *live, operationId: getKeyFramePlaylist, summary: Get the I-frame playlist }

  /v1/s/{token}/iframes/{segment}.mp4:
    parameters: [{ $ref: "#/components/parameters/Token" }, { $ref: "#/components/parameters/Segment" }]
    get: &key_frame
      <<: *viewer
      operationId: getKeyFrame
      summary: Get the first frame of a plain segment
      responses:
        <<: *refusals
        "200":
          description: The frame
          content: { video/mp4: {} }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/tracks/{track}/{segment}.m4s:
    parameters:
      - { $ref: "#/components/parameters/Token" }
      - { $ref: "#/components/parameters/Track" }
      - { $ref: "#/components/parameters/Segment" }
    get: { <<: *segment, operationId: getTrackSegment, summary: Get a segment of another track }

  /v1/s/{token}/tracks/{track}/init.mp4:
    parameters: &track [{ $ref: "#/components/parameters/Token" }, { $ref: "#/components/parameters/Track" }]
    get: { <<: *init, operationId: getTrackInit, summary: Get another track's initialisation segment }

  /v1/s/{token}/tracks/{track}/live.m3u8:
    parameters: *track
    get: { <<: *live, operationId: getTrackPlaylist, summary: Get another track's media playlist }

  /v1/s/{token}/subtitles/{subtitles}/live.m3u8:
    parameters: &subtitles [{ $ref: "#/components/parameters/Token" }, { $ref: "#/components/parameters/Subtitles" }]
    get: { <<: *live, operationId: getSubtitlePlaylist, summary: Get the playlist of a track of subtitles }

  /v1/s/{token}/subtitles/{subtitles}/{segment}.vtt:
    parameters: &cues
      - { $ref: "#/components/parameters/Token" }
      - { $ref: "#/components/parameters/Subtitles" }
      - { $ref: "#/components/parameters/Segment" }
    get:
      <<: *viewer
      operationId: getSubtitleText
      summary: Get a segment of subtitles for HLS
      responses:
        <<: *refusals
        "200":
          description: WebVTT
          content: { text/vtt: { schema: { type: string } } }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/subtitles/{subtitles}/{segment}.mp4:
    parameters: *cues
    get: &boxed_cues
      <<: *viewer
      operationId: getSubtitleSegment
      summary: Get a segment of subtitles for DASH
      responses:
        <<: *refusals
        "200":
          description: WebVTT in fMP4
          content: { application/mp4: {} }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/subtitles/{subtitles}/init.mp4:
    parameters: *subtitles
    get: { <<: *boxed_cues, operationId: getSubtitleInit, summary: Get the subtitles' initialisation segment }

  /v1/s/{token}/manifest.mpd:
    parameters: *token
    get:
      <<: *viewer
      operationId: getManifest
      summary: Get the DASH manifest
      parameters:
        - name: start
          in: query
          description: "The segment to start at, in a match that can be rewound"
          schema: { type: integer }
      responses:
        <<: *refusals
        "200":
          description: The manifest
          headers: *listing
          content: { application/dash+xml: { schema: { type: string } } }
        "307": *moved

  /v1/s/{token}/clock:
    parameters: *token
    get:
      <<: *viewer
      operationId: getClock
      summary: Get the time by the match's clock, for DASH
      responses:
        <<: *refusals
        "200":
          description: The time, in ISO 8601
          content: { text/plain: { schema: { type: string } } }

  /v1/s/{token}/keys/{key}:
    parameters:
      - { $ref: "#/components/parameters/Token" }
      - name: key
        in: path
        required: true
        description: "The key's id in hex, as a playlist names it"
        schema: { type: string }
    get:
      <<: *viewer
      operationId: getKey
      summary: Get a protected match's key
      responses:
        <<: *refusals
        "200":
          description: The key's 16 bytes
          content: { application/octet-stream: {} }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/licence:
    parameters: *token
    post:
      <<: *viewer
      operationId: getLicence
      summary: Get a Clear Key licence
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/LicenceRequest" } } }
      responses:
        <<: *refusals
        "200":
          description: The licence
          content: { application/json: { schema: { $ref: "#/components/schemas/Licence" } } }
        "404": { $ref: "#/components/responses/NotFound" }

  /v1/s/{token}/preferences:
    parameters: *token
    get:
      <<: *viewer
      operationId: getPreferences
      summary: Read the preferences
      responses:
        <<: *refusals
        "200":
          description: The newest that were confirmed
          content: { application/json: { schema: { $ref: "#/components/schemas/Preferences" } } }
    put:
      <<: *viewer
      operationId: changePreferences
      summary: Change the preferences
      description: After a 503, repeat it at the session's next URL.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PreferenceChange" } } }
      responses:
        <<: *refusals
        "200":
          description: The change is confirmed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Preferences" } } }
        "307": { $ref: "#/components/responses/SendAgain" }
        "409": { $ref: "#/components/responses/Conflict" }
        "422": { $ref: "#/components/responses/Unusable" }

  /v1/s/{token}/acks:
    parameters: *token
    post:
      <<: *viewer
      operationId: acknowledge
      summary: Acknowledge impressions
      description: Repeat a receipt until its segment's number comes back. Repeats never count twice.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Receipts" } } }
      responses:
        <<: *refusals
        "200":
          description: These impressions are confirmed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Acked" } } }

  /v1/s/{token}/timeline:
    parameters: *token
    get:
      <<: *viewer
      operationId: getTimeline
      summary: Get what a seek bar needs
      responses:
        <<: *refusals
        "200":
          description: The segments to seek to, and the goals
          content: { application/json: { schema: { $ref: "#/components/schemas/Timeline" } } }

  /v1/s/{token}/result:
    parameters: *token
    get:
      <<: *viewer
      operationId: getSessionResult
      summary: Get the result, with no member's token
      responses:
        <<: *refusals
        "200":
          description: The result
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }

  /v1/s/{token}/standby:
    parameters: *token
    get:
      <<: *viewer
      operationId: holdStandby
      summary: Have a fallback watch the viewer's own edge
      parameters:
        - { name: from, in: query, schema: { type: string }, description: "The HOST:PORT of the viewer's own edge" }
        - name: wait
          in: query
          description: "For how many ms to hold the request, up to 55 s"
          schema: { type: integer }
        - name: fallbacks
          in: query
          description: "Also answers when there are new URLs to tell of."
          schema: { const: 1 }
      responses:
        <<: *refusals
        "204":
          description: With none of these headers, `wait` has run out.
          headers:
            Touchline-Silent: { schema: { const: 1 }, description: "The viewer's own edge has gone silent." }
            Touchline-Standby-At: { schema: { type: string }, description: "The URL and site of a better fallback" }
            Touchline-Fallbacks: { schema: { type: string }, description: "The URL and site of each replica in service" }

components:
  parameters:
    Token:
      name: token
      in: path
      required: true
      description: The last part of a join's `urls`. It is the session's only credential, so keep it out of logs.
      schema: { type: string }
    Track: { name: track, in: path, required: true, schema: { type: integer, minimum: 1 } }
    Subtitles: { name: subtitles, in: path, required: true, schema: { type: integer, minimum: 0, maximum: 15 } }

  schemas:
    Choices:
      type: object
      required: [language, stats, sponsor]
      properties: &choices
        language: { type: string }
        stats: { type: string, description: "One of the catalogue's stats layers" }
        sponsor: { type: [string, "null"], description: "A sponsor or a package, or null where none is allowed" }
        picture: { $ref: "#/components/schemas/Picture" }
    PreferenceChange:
      type: object
      required: [language, stats, sponsor]
      dependentRequired: { sender: [attempt], attempt: [sender] }
      properties:
        <<: *choices
        sender: { type: string, minLength: 1, maxLength: 64, description: Names the device. }
        attempt:
          type: integer
          minimum: 0
          maximum: 4294967295
          description: It must rise with every request from that sender, even a repeat.
    Preferences:
      type: object
      required: [version, language, stats, sponsor]
      properties: { <<: *choices, version: { type: integer } }
    Joined:
      type: object
      required: [session, urls, sites, playlist, manifest, next_segment, standby_after_ms, preferences]
      properties:
        session: { $ref: "#/components/schemas/SessionId" }
        urls:
          type: array
          items: { type: string }
          description: The session's URL on the viewer's own edge, and then on its fallbacks
        sites: { type: array, items: { type: string }, description: The site of each URL }
        playlist: { type: string, description: "The URL of the HLS master playlist" }
        manifest: { type: string, description: "The URL of the DASH manifest" }
        next_segment: { type: integer, description: "The newest segment, or a replay's first" }
        standby_after_ms: { type: integer, description: "How long to wait before opening the standby" }
        preferences: { $ref: "#/components/schemas/Preferences" }
        cdn: { const: true, description: "The cluster has a CDN, which an app must be ready to use." }
        replay: { const: true, description: This is the match's replay. }
    Receipts:
      type: object
      required: [receipts]
      properties: { receipts: { type: array, maxItems: 1000, items: { type: string } } }
    Acked:
      type: object
      required: [acked]
      properties: { acked: { type: array, items: { type: integer } } }
    Timeline:
      type: object
      required: [first, newest, segment_ms, rewind_s, ended, goals]
      properties:
        first: { type: integer }
        newest: { type: integer }
        segment_ms: { type: integer }
        rewind_s: { type: integer, description: "As in the catalogue, or 0" }
        ended: { type: boolean }
        goals:
          type: array
          items:
            type: object
            required: [segment]
            properties: { segment: { type: integer }, team: { $ref: "#/components/schemas/Side" } }
    LicenceRequest:
      type: object
      required: [kids]
      properties:
        kids: { type: array, minItems: 1, items: { type: string }, description: "The keys' ids, in base64url" }
        type: { type: string }
    Licence:
      type: object
      required: [keys, type]
      properties:
        type: { const: temporary }
        keys:
          type: array
          items:
            type: object
            required: [kty, kid, k]
            properties: { kty: { const: oct }, kid: { type: string }, k: { type: string } }
