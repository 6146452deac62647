-- Lets nginx hold a request until its segment exists, with no connection to a backend and no polling by the
-- request. Each worker looks for the next segment's file every 2 ms, and wakes all who wait.
local semaphore = require("ngx.semaphore")

local hold = {}
local next_number = 0
local arrival
-- By segment number and URI: a semaphore while this worker fills the cache, and then true.
local fills = {}
local segments_kept = 8

local function wake_all(waiting)
  if waiting:count() < 0 then
    waiting:post(-waiting:count())
  end
end

function hold.watch(folder)
  arrival = semaphore.new()
  ngx.timer.every(0.002, function()
    local file = io.open(folder .. "/" .. next_number .. ".m4s")
    if file then
      file:close()
      fills[next_number] = {}
      fills[next_number - segments_kept] = nil
      next_number = next_number + 1
      wake_all(arrival)
    end
  end)
end

function hold.wait()
  local number = tonumber(ngx.var.number)
  local wait_s = (tonumber(ngx.var.arg_wait) or 6000) / 1000
  while number >= next_number do
    if not arrival:wait(wait_s) then
      return ngx.exit(ngx.HTTP_NO_CONTENT)
    end
  end
  return number
end

-- A cache lock that wakes its waiters, where those of nginx's own look again every 500 ms. A worker cannot wake
-- another's requests, so each has its own lock, and lets one request for each composite through.
function hold.wait_and_lock()
  local of_segment = fills[hold.wait()]
  if of_segment then
    local uri = ngx.var.uri
    local fill = of_segment[uri]
    if fill == nil then
      of_segment[uri] = semaphore.new()
    elseif fill ~= true then
      fill:wait(2)
    end
  end
end

function hold.unlock()
  local of_segment = fills[tonumber(ngx.var.number)]
  local uri = ngx.var.uri
  local fill = of_segment and of_segment[uri]
  if fill and fill ~= true then
    of_segment[uri] = true
    wake_all(fill)
  end
end

return hold
