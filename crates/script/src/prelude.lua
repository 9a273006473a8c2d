-- The replacements for Lua's own functions that are simplest in Lua. The hook counts the steps of
-- these, where it would not count those of a loop in C.
local error, next, type = error, next, type
local create, resume = coroutine.create, coroutine.resume

local function expect(name, nth, value, expected)
  if type(value) ~= expected then
    error("bad argument #" .. nth .. " to '" .. name .. "' (" .. expected .. " expected, got " .. type(value) .. ")", 3)
  end
end

local function unwrap(succeeded, ...)
  if succeeded then return ... end
  error(..., 0)
end

function coroutine.wrap(body)
  expect("wrap", 1, body, "function")
  local thread = create(body)
  return function(...) return unwrap(resume(thread, ...)) end
end

function table.foreach(list, visit)
  expect("foreach", 1, list, "table")
  expect("foreach", 2, visit, "function")
  for key, value in next, list do
    local result = visit(key, value)
    if result ~= nil then return result end
  end
end

local rawget = rawget
function table.foreachi(list, visit)
  expect("foreachi", 1, list, "table")
  expect("foreachi", 2, visit, "function")
  for nth = 1, #list do
    local result = visit(nth, rawget(list, nth))
    if result ~= nil then return result end
  end
end

local loadstring, pcall, concat = loadstring, pcall, table.concat
function load(read, name)
  expect("load", 1, read, "function")
  local pieces = {}
  while true do
    local succeeded, piece = pcall(read)
    if not succeeded then return nil, piece end
    if piece == nil or piece == "" then break end
    if type(piece) ~= "string" and type(piece) ~= "number" then
      return nil, "reader function must return a string"
    end
    pieces[#pieces + 1] = piece
  end
  return loadstring(concat(pieces), name or "=(load)")
end

-- Gives `table.sort` a comparison that is written in Lua.
local function less(a, b) return a < b end
local function comparison(compare)
  return compare and function(a, b) return (compare(a, b)) end or less
end

return comparison, function(list, key) return list[key] end
