#include "util/bytes.h"

#include <gtest/gtest.h>

#include <ctime>

#include "model/session_text.h"

#include "util/json.h"

namespace touchline::util {
namespace {

TEST(bytes, a_session_id_survives_its_text_form) {
  const session_id session{7, 0xdeadbeef, 0x0123456789abcdef};
  EXPECT_EQ(session_text(session), "00000007deadbeef0123456789abcdef");
  EXPECT_EQ(parse_session(session_text(session)), session);
  EXPECT_FALSE(parse_session("00000007"));
  EXPECT_FALSE(parse_session("z0000007deadbeef0123456789abcdef"));
}

TEST(bytes, base64url_refuses_other_alphabets) {
  EXPECT_EQ(to_base64url("\xfb\xff"), "-_8");
  EXPECT_EQ(from_base64url("-_8"), "\xfb\xff");
  EXPECT_FALSE(from_base64url("+/8"));
  EXPECT_FALSE(
      from_base64url("-\xff"
                     "8"));
}

TEST(json, deep_nesting_is_refused) {
  EXPECT_TRUE(parse_json("[[[1]]]"));
  EXPECT_FALSE(parse_json(std::string(100000, '[') + std::string(100000, ']')));
  EXPECT_FALSE(parse_json("{"));
  const auto nested = [](std::size_t depth) {
    return std::string(depth, '[') + "1" + std::string(depth, ']');
  };
  EXPECT_TRUE(parse_json(nested(max_json_depth)));
  EXPECT_FALSE(parse_json(nested(max_json_depth + 1)));
}

TEST(json, a_value_is_what_the_library_reads) {
  for (const char* text : {R"({"b":1,"a":[-2,0.5,"é",null,true,{},[]],"d":{"c":18446744073709551615}})", "7",
                           R"([["a",1],["b",2]])"}) {
    EXPECT_EQ(dump(parse_json(text).value_or("refused")), dump(json::parse(text)));
  }
  EXPECT_FALSE(parse_json(R"({"b":1,"b":2})"));
  EXPECT_EQ(dump(parse_json(R"({"b":1,"a":2,"b":1})").value_or(nullptr)), R"({"b":1,"a":2})");
  EXPECT_FALSE(parse_json("1 2"));
  EXPECT_FALSE(parse_json(""));
}

TEST(json, many_objects_or_keys_cost_no_more_each_than_few) {
  constexpr std::size_t count = 100'000;
  std::string objects = "[{}";
  std::string keys = R"({"0":0)";
  for (std::size_t each = 1; each < count; ++each) {
    objects += ",{}";
    keys += ",\"" + std::to_string(each) + "\":0";
  }
  const std::clock_t began = std::clock();
  EXPECT_EQ(parse_json(objects + "]").value_or(nullptr).size(), count);
  EXPECT_EQ(parse_json(keys + "}").value_or(nullptr).size(), count);
  EXPECT_LT(std::clock() - began, 5 * CLOCKS_PER_SEC);  // a quadratic parser takes over 15 s
}

}  // namespace
}  // namespace touchline::util
