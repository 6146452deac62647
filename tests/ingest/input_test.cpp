#include "ingest/input.h"

#include <gtest/gtest.h>

namespace touchline::ingest {
namespace {

TEST(Input, CutsEveryUrlInAMessageDownToItsHost) {
  const input_options input{.url = "srt://truck:9000?passphrase=two words"};
  for (const auto& [message, shown] : std::initializer_list<std::pair<std::string, std::string>>{
           {"Connection to srt://truck:9000?passphrase=two words failed",
            "Connection to srt://truck:9000 failed"},
           {"Cannot load 'http://club:it's p@ss@host/token/a b.ts?t=1'", "Cannot load 'http://host'"},
           {"from crypto+https://a:b@one/x to http://two?key", "from crypto+https://one to http://two"},
           {"a line that is cut 'http://host/tok", "a line that is cut 'http://host"},
           {"no URL: 'a/b'", "no URL: 'a/b'"}}) {
    EXPECT_EQ(input.without_secrets(message), shown);
  }
}

}  // namespace
}  // namespace touchline::ingest
