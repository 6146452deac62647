-- Holds each answer until all of it has come, and asks again if its edge is lost in the middle. HAProxy itself
-- can repeat a request only until the answer begins, and a native player skips what is missing from a segment.
-- haproxy.cfg loads this. journal/one-name.md has the alternatives, and what it costs.

local TRIES = 3
-- These describe one connection, or are for the balancer alone.
local HOP_BY_HOP = { connection = true, ["keep-alive"] = true, ["transfer-encoding"] = true, ["content-length"] = true, ["touchline-move"] = true }

-- HAProxy numbers the values of a field that it has read from 0, and those of one to send from 1.
local function end_to_end(fields)
  local kept = {}
  for name, values in pairs(fields) do
    if not HOP_BY_HOP[name] then
      kept[name] = { table.unpack(values, 0) }
    end
  end
  return kept
end

-- Each of the edges that HAProxy has tried was full.
local function is_refusal(answer)
  return answer.status == 503 and answer.headers and answer.headers["touchline-move"]
end

local function is_whole(answer)
  local length = answer.headers and answer.headers["content-length"]
  return answer.status == 204 or answer.status == 304 or (length and tonumber(length[0]) == #(answer.body or ""))
end

core.register_service("whole_answer", "http", function(player)
  local fields = end_to_end(player.headers)
  local target = player.path .. (player.qs == "" and "" or "?" .. player.qs)
  local refused = false
  for try = 1, TRIES do
    -- On the last try, a full edge serves the player all the same.
    if refused and try == TRIES then
      target = target .. (player.qs == "" and "?" or "&") .. "hops=1"
    end
    local answer = core.httpclient():get({
      url = "http://" .. (fields.host or { "localhost" })[1] .. target,
      headers = fields,
      dst = os.getenv("TOUCHLINE_SOCKET"),
    })
    if is_refusal(answer) and try < TRIES then
      refused = true
    elseif is_whole(answer) then
      player:set_status(answer.status)
      for name, values in pairs(end_to_end(answer.headers)) do
        for _, value in ipairs(values) do
          player:add_header(name, value)
        end
      end
      player:add_header("content-length", #(answer.body or ""))
      player:start_response()
      player:send(answer.body or "")
      return
    end
    fields["touchline-move"] = { "1" } -- frees the session from that edge
  end
  player:set_status(502)
  player:add_header("content-length", 0)
  player:start_response()
end)
