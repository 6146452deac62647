-- Lets nginx hold a request until its segment exists, with no connection to a backend and no polling by the
-- request. Each worker looks for the next segment's file every 2 ms, and wakes all who wait.
local semaphore = require("ngx.semaphore")

local hold = {}
local next_number = 0
local arrival

function hold.watch(folder)
  arrival = semaphore.new()
  ngx.timer.every(0.002, function()
    local file = io.open(folder .. "/" .. next_number .. ".m4s")
    if file then
      file:close()
      next_number = next_number + 1
      if arrival:count() < 0 then
        arrival:post(-arrival:count())
      end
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
end

return hold
