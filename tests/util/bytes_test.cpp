#include "util/bytes.h"

#include <gtest/gtest.h>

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
}

}  // namespace
}  // namespace touchline::util
