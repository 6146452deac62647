#include "ctl/member_list.h"

#include <gmock/gmock.h>

namespace touchline::ctl {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(member_list, is_the_same_however_it_was_exported) {
  for (const char* text : {"ann\nzoë", "\uFEFFann\r\n\uFEFFzoë\r\n", "\"ann\"\r\n\"\"\r\n\"zoë \"\r\n",
                           "ann\u00A0\r\r\t\u200Bzoë\u200E \r"}) {
    EXPECT_THAT(parse_member_list(text, "list"), ElementsAre("ann", "zoë")) << text;
  }
}

TEST(member_list, keeps_whatever_a_sub_may_hold) {
  EXPECT_THAT(parse_member_list("ann\u2764\uFE0F", "list"), ElementsAre("ann\u2764\uFE0F"));
  EXPECT_THAT(parse_member_list("auth0|7\no'hara\n\"cn=A \"\"B\"\",dc=c\"", "list"),
              ElementsAre("auth0|7", "o'hara", "cn=A \"B\",dc=c"));
}

TEST(member_list, is_refused_if_a_line_could_mean_two_things) {
  for (const std::string line :
       {"bo,2027-01-01", "bo;", "bo\t1", "bo | 1", R"("bo","1")", R"("bo)", R"(")", "'bo'", R"(["bo"])"}) {
    EXPECT_THAT([&] { parse_member_list("ann\n" + line, "list"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("Keep only that column")))
        << line;
  }
}

}  // namespace
}  // namespace touchline::ctl
