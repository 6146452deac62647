-- For wrk: sends the requests of a file in a loop, and ends with a line of JSON.
-- Each line of the file is a verb, a target, a token and a body, with tabs between.
local requests, sent = {}, 0

function init(arguments)
  for line in io.lines(arguments[1]) do
    local verb, target, token, body = line:match("(.-)\t(.-)\t(.-)\t(.*)")
    local headers = { Host = wrk.headers.Host, Authorization = "Bearer " .. token }
    table.insert(requests, wrk.format(verb, target, headers, body ~= "" and body or nil))
  end
end

function request()
  sent = sent + 1
  return requests[sent % #requests + 1]
end

function done(summary, latency)
  local errors = summary.errors
  print(string.format('{"a_second": %f, "p50_ms": %f, "p99_ms": %f, "failed": %d}',
    summary.requests / summary.duration * 1e6, latency:percentile(50) / 1000, latency:percentile(99) / 1000,
    errors.connect + errors.read + errors.write + errors.status + errors.timeout))
end
