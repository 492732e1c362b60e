-- An experiment, which no deployment uses: see journal/routing-by-key-range.md. It names the server that
-- owns a HEAD's key, from a file with each range's start and its owner, in ascending order.
local starts, owners = {}, {}
for line in io.lines(os.getenv("RANGES")) do
  starts[#starts + 1], owners[#owners + 1] = line:match("^(%S+) (%S+)$")
end

core.register_converters("owner", function(path)
  local low, high = 1, #starts
  while low < high do
    local middle = (low + high + 1) // 2
    if starts[middle] <= path then low = middle else high = middle - 1 end
  end
  return owners[low]
end)
