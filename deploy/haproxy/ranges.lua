-- Names the listener that keeps a key's range in memory. Each thread has its own copy of the table,
-- which listeners work out. It is only a hint: any listener can answer any read.

local PERIOD_SECONDS = 3
local SOCKET = "unix@" .. (os.getenv("PROXY_NAME") or "quarry-meta") .. "-listeners.sock"
local REQUEST = "GET / HTTP/1.0\r\nhost: localhost\r\nx-quarry-key-ranges: "
  .. (os.getenv("PROXY_SECRET") or "none") .. "\r\nif-none-match: "

-- Each range's start, in ascending order, and the ids of its owners. A hot range has several.
local starts, owners, etag = {}, {}, "none"

local function byte(digits)
  return string.char(tonumber(digits, 16))
end

local function parse(text)
  local new_starts, new_owners = {}, {}
  for start, ids in text:gmatch("(%x*)([^\n]+)\n") do
    local list = {}
    for id in ids:gmatch("%S+") do
      list[#list + 1] = id
    end
    -- A zero byte ends the bucket's name. HAProxy writes "!" there, which sorts in the same way.
    new_starts[#new_starts + 1] = start:gsub("..", byte):gsub("\0", "!", 1)
    new_owners[#new_owners + 1] = list
    if #new_owners % 64 == 0 then
      core.yield()
    end
  end
  return new_starts, new_owners
end

-- After any failure the last table stays in use.
local function refresh()
  local link = core.tcp()
  link:settimeout(10)
  local reply = link:connect(SOCKET) and link:send(REQUEST .. etag .. "\r\n\r\n") and link:receive("*a")
  link:close()
  local head, body = (reply or ""):match("^HTTP/1.%d 200(.-\r\n)\r\n()")
  if head and tonumber(head:match("\ncontent%-length: (%d+)")) == #reply - body + 1 then
    starts, owners = parse(reply:sub(body))
    etag = head:match("\netag: (%S+)")
  end
end

core.register_task(function()
  while true do
    pcall(refresh)
    core.sleep(PERIOD_SECONDS)
  end
end)

-- Takes a bucket, "!" and a key. Gives nothing while the cluster does not route.
core.register_converters("owner", function(position)
  local low, high = 1, #starts
  if high == 0 then
    return ""
  end
  while low < high do
    local middle = (low + high + 1) // 2
    if starts[middle] <= position then
      low = middle
    else
      high = middle - 1
    end
  end
  local ids = owners[low]
  return ids[math.random(#ids)]
end)
