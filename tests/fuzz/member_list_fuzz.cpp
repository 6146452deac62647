// A list that is accepted means the same once each of its members is quoted.
#include <absl/strings/str_replace.h>

#include <stdexcept>

#include "ctl/member_list.h"
#include "harness.h"

void fuzz_one(std::string_view input) {
  std::vector<std::string> subs;
  try {
    subs = touchline::ctl::parse_member_list(input, "list");
  } catch (const std::runtime_error&) {
    return;
  }
  std::string quoted;
  for (const std::string& sub : subs) {
    quoted += '"' + absl::StrReplaceAll(sub, {{R"(")", R"("")"}}) + "\"\n";
  }
  require(touchline::ctl::parse_member_list(quoted, "list") == subs);
}
