touchline_embed(touchline_overlay phrases src/overlay/phrases.json)
