#include "manifest/dash_protection.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "model/key_schedule.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::manifest {
namespace {

TEST(dash_protection, a_list_with_too_many_keys_for_one_licence_names_those_that_are_played_first) {
  model::catalogue choices;
  choices.mutable_protection()->set_rotate_s(60);
  std::vector<model::content_key> keys(2 * model::max_keys_in_licence);
  std::vector<listed_segment> listed;
  std::vector<std::string> ids;
  for (model::content_key& key : keys) {
    key.set_id(std::to_string(listed.size()));
    listed.push_back({.key = &key});
    ids.push_back(util::to_base64url(key.id()));
  }
  ids.resize(model::max_keys_in_licence);
  EXPECT_THAT(content_protection(choices, listed),
              ::testing::HasSubstr(absl::Base64Escape(util::dump({{"kids", ids}}))));
}

}  // namespace
}  // namespace touchline::manifest
