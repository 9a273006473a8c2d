-- The body of a script, after `seed` and `size` have been set. It calls no command.
math.randomseed(seed)
local random, pcall, unpack, select = math.random, pcall, unpack, select

local functions = {assert, collectgarbage, error, getmetatable, ipairs, load, loadstring, next, pairs, pcall,
  rawget, rawset, select, setmetatable, tonumber, tostring, unpack, xpcall}
local names = {
  [string] = "byte char dump find format gmatch gsub match rep reverse sub",
  [table] = "concat foreach foreachi insert maxn remove sort",
  [math] = "fmod frexp ldexp max random",
  [coroutine] = "create resume running status wrap yield",
  [cjson] = "decode encode encode_max_depth encode_number_precision encode_sparse_array encode_invalid_numbers new",
  [cmsgpack] = "pack unpack unpack_limit unpack_one",
  [struct] = "pack size unpack",
  [bit] = "arshift band lshift rol tohex",
  [redis] = "acl_check_cmd error_reply register_function setresp sha1hex status_reply",
}
for _, library in ipairs{string, table, math, coroutine, cjson, cmsgpack, struct, bit, redis} do
  for name in names[library]:gmatch("%S+") do functions[#functions + 1] = library[name] end
end

local cycle, holes = {}, {}
cycle[1], cycle.map = cycle, cycle
for power = 0, 30 do holes[2 ^ power] = power end
local values = {0, 1, -1, 2, 0.5, 255, 2 ^ 31 - 1, -2 ^ 31, 2 ^ 32, 2 ^ 63, -2 ^ 63, 1 / 0, 0 / 0, size, true, false,
  "", "\0", "a", "%", "(.-)%1", "%b()[", "()%f[%z]", "%99.99f%q%s", ">!8i16c0sdx", "c2147483647", "!1073741824bd",
  '{"a":[1e999,"\\ud800', "-", "0x", "\27Lua", "return ...", "\221\255\255\255\255", "\130\1\2\203", "get", "step",
  ("1"):rep(size % 100000), cjson.null, cycle, holes, {}, {3, 1, 2}, {err = "\r\n"}, {set = holes}, _G, string,
  setmetatable({}, {__index = error, __call = error, __tostring = next, __lt = next}),
  function(...) return ... end, function() while coroutine.yield() do end end}

local function pick()
  local from = random(8) == 1 and functions or values
  return from[random(#from)]
end

local fixed = #values
for _ = 1, 100000 do
  local arguments = {pick(), pick(), pick(), pick()}
  local succeeded, result = pcall(functions[random(#functions)], unpack(arguments, 1, random(0, 4)))
  if succeeded and result ~= nil then values[random(fixed + 1, math.min(#values + 1, fixed + 50))] = result end
end
return pick()
