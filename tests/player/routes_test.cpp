#include "player/routes.h"

#include <gmock/gmock.h>

namespace touchline::player {
namespace {

using ::testing::ElementsAre;

struct learnt_routes : ::testing::Test {
  learnt_routes() {
    for (const std::string name : {"a", "b", "c"}) {
      urls.add("http://" + name, name);
    }
  }
  routes urls;
};

TEST_F(learnt_routes, come_last_unless_the_standby_should_be_there) {
  urls.learn("http://d a, http://c c, http://e e");
  EXPECT_THAT(urls.fallbacks(0), ElementsAre("http://b", "http://c", "http://e", "http://d"));
  urls.prefer("http://f f");
  urls.prefer("http://c c");
  EXPECT_THAT(urls.fallbacks(0), ElementsAre("http://c", "http://f", "http://b", "http://e", "http://d"));
}

TEST_F(learnt_routes, stay_few_and_keep_the_current_edge) {
  urls.move_to("http://c");
  for (int round = 0; round < 20; ++round) {
    urls.prefer("http://" + std::to_string(round) + " x");
    urls.learn("http://p p, http://q q");
  }
  EXPECT_EQ(urls.count(), 8);
  EXPECT_THAT(urls.fallbacks(0), ::testing::IsSupersetOf({"http://19", "http://p", "http://q"}));
  urls.move_to("http://p");
  EXPECT_THAT(urls.fallbacks(0), ::testing::Contains("http://c"));
}

TEST_F(learnt_routes, ignore_what_is_no_url) {
  for (const char* text : {"", " ", ", ", "d d", "ftp://d d, , "}) {
    urls.learn(text);
    urls.prefer(text);
  }
  EXPECT_THAT(urls.fallbacks(0), ElementsAre("http://b", "http://c"));
}

}  // namespace
}  // namespace touchline::player
