#include "ingest/playlist_follower.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace touchline::ingest {
namespace {

constexpr std::int64_t one_second_us = 1'000'000;

/// The files are named by `pattern` and their numbers.
media_playlist window(int first, int last, const std::string& pattern = "{}",
                      std::int64_t duration_us = 2 * one_second_us) {
  media_playlist playlist;
  for (int number = first; number <= last; ++number) {
    playlist.segments.push_back({number, duration_us, {fmt::format(fmt::runtime(pattern), number)}});
  }
  return playlist;
}

class PlaylistFollower : public testing::Test {
 protected:
  /// The new files, with | for a discontinuity. Polls are a second apart.
  std::string poll(const media_playlist& playlist) {
    return absl::StrJoin(follower.update(playlist, now_us += one_second_us), " ",
                         [](std::string* out, const due_segment& each) {
                           *out += (each.listed.discontinuity ? "|" : "") + each.listed.media.uri;
                         });
  }

  playlist_follower follower{-3};
  std::int64_t now_us = 0;
};

TEST_F(PlaylistFollower, JoinsNearTheEndAndMarksWhatItHasMissed) {
  EXPECT_EQ(poll({}), "");
  EXPECT_EQ(poll(window(0, 9)), "7 8 9");
  EXPECT_EQ(poll(window(0, 9)), "");
  EXPECT_EQ(poll(window(5, 14)), "10 11 12 13 14");
  EXPECT_EQ(poll(window(20, 21)), "|20 21");
}

TEST_F(PlaylistFollower, GivesTheNextSegmentACueThatWasListedTooLateForItsOwn) {
  const auto times_after = [this](int last) {
    media_playlist playlist = window(0, last);
    playlist.segments.at(3).splices.emplace_back().set_time_ms(1999);
    std::vector<std::int64_t> times_ms;
    for (const due_segment& due : follower.update(playlist, now_us += one_second_us)) {
      std::ranges::transform(due.listed.splices, std::back_inserter(times_ms), &media::splice::time_ms);
    }
    return times_ms;
  };
  poll(window(0, 4));
  EXPECT_TRUE(times_after(4).empty());
  EXPECT_EQ(times_after(5), std::vector<std::int64_t>{-2001});
  EXPECT_TRUE(times_after(6).empty());
}

TEST_F(PlaylistFollower, RepeatsNothingForACachesOlderCopies) {
  poll(window(5, 10));
  EXPECT_EQ(poll(window(3, 8)), "");
  EXPECT_EQ(poll(window(4, 9)), "");
  EXPECT_EQ(poll(window(5, 10)), "");
  for (int each = 0; each < 100; ++each) {
    EXPECT_EQ(poll(window(4, 9)), "");
  }
  EXPECT_EQ(poll(window(6, 11)), "|11");
}

TEST_F(PlaylistFollower, RepeatsNothingForNewTokensOrForNewNumbersOfTheSameFiles) {
  poll(window(0, 3, "a/{}?t=1"));
  EXPECT_EQ(poll(window(1, 4, "b/{}?t=2")), "b/4?t=2");
  media_playlist slid = window(2, 5, "b/{}?t=2");
  for (listed_segment& each : slid.segments) {
    --each.number;
  }
  EXPECT_EQ(poll(slid), "b/5?t=2");
}

TEST_F(PlaylistFollower, JoinsAnotherPackagersLongWindowNearItsEnd) {
  poll(window(0, 100));
  EXPECT_EQ(poll(window(0, 99, "b{}")), "|b96 b97 b98 b99");
}

/// Each segment that is due is fetched at once.
class FetchingFollower : public testing::Test {
 protected:
  /// `run` is that of the packager, which decides the segments' bytes.
  std::string poll(const media_playlist& playlist, int run = 0) {
    run_now = run;
    return absl::StrJoin(follower.update(playlist, now_us += one_second_us), " ",
                         [this](std::string* out, const due_segment& each) {
                           follower.note_fetched(each, hash_of(each.listed));
                           *out += (each.listed.discontinuity ? "|" : "") + each.listed.media.uri;
                         });
  }

  [[nodiscard]] std::uint64_t hash_of(const listed_segment& listed) const {
    return (listed.number * 10) + run_now;
  }

  playlist_follower follower{-3, [this](const listed_segment& listed) {
                               ++samples;
                               return is_deleted ? std::nullopt : std::optional(hash_of(listed));
                             }};
  std::int64_t now_us = 0;
  int run_now = 0;
  int samples = 0;
  bool is_deleted = false;
};

TEST_F(FetchingFollower, FetchesNothingTwiceFromASteadySource) {
  for (int second = 0; second < 100; ++second) {
    poll(window(second / 2, (second / 2) + 4));
  }
  EXPECT_EQ(samples, 0);
}

TEST_F(FetchingFollower, RepeatsNothingWhenFilesAreRenamed) {
  poll(window(0, 3, "a{}"));
  EXPECT_EQ(poll(window(0, 3, "b{}")), "");
  EXPECT_EQ(poll(window(1, 4, "c{}")), "c4");
  EXPECT_EQ(poll(window(3, 4, "d{}"), 1), "|d3 d4");
}

TEST_F(FetchingFollower, RepeatsNothingForACopyOlderThanTheWholeWindow) {
  poll(window(0, 2));
  poll(window(3, 5));
  EXPECT_EQ(poll(window(0, 2)), "");
  is_deleted = true;
  EXPECT_EQ(poll(window(0, 2)), "");
}

TEST_F(FetchingFollower, RepeatsNothingAfterALastingMoveToACacheThatIsBehind) {
  for (int last = 2; last <= 20; ++last) {
    poll(window(last - 2, last));
  }
  for (int second = 0; second < 18; ++second) {
    EXPECT_EQ(poll(window(10 + (second / 2), 12 + (second / 2))), "") << second;
  }
  EXPECT_EQ(poll(window(19, 21)), "21");
}

TEST_F(FetchingFollower, FollowsARestartDuringALongSlate) {
  for (int last = 2; last <= 100; ++last) {
    poll(window(last - 2, last));
  }
  std::string given;
  for (int second = 0; second < 8; ++second) {
    given += poll(window(0, second / 2));
  }
  EXPECT_TRUE(given.starts_with("|0")) << given;
}

/// A packager that restarts with the same numbers looks just the same.
TEST_F(FetchingFollower, RepeatsNothingWhenANewSessionHasOtherNamesAndOtherBytes) {
  poll(window(0, 3, "a{}"));
  EXPECT_EQ(poll(window(1, 4, "b{}"), 1), "b4");
  EXPECT_EQ(poll(window(1, 4, "c{}"), 2), "");
  EXPECT_EQ(poll(window(2, 5, "c{}"), 2), "c5");
}

TEST_F(FetchingFollower, FollowsARestartUnderTheSameNamesThatIsNeverSeenToGoBack) {
  poll(window(0, 1));
  now_us += 8 * one_second_us;
  EXPECT_EQ(poll(window(0, 3), 1), "|0 1 2 3");
}

TEST_F(FetchingFollower, FollowsAnEarlyRestartUnderTheSameNames) {
  poll(window(0, 1));
  EXPECT_EQ(poll(window(0, 0), 1), "|0");
  EXPECT_EQ(poll(window(0, 1), 1), "1");
  EXPECT_EQ(poll(window(0, 0), 2), "|0");
}

TEST_F(FetchingFollower, AWaitingSegmentTakesItsNewestNameUnlessThePackagerHasRestarted) {
  poll(window(0, 1, "a{}"));
  due_segment waiting = follower.update(window(0, 2, "a{}"), now_us).front();
  poll(window(0, 2, "b{}"));
  follower.rename(waiting);
  EXPECT_EQ(waiting.listed.media.uri, "b2");
  poll(window(0, 2, "c{}"), 1);
  follower.rename(waiting);
  EXPECT_EQ(waiting.listed.media.uri, "b2");
}

/// A packager reuses its names after a restart, and polls have any phase.
TEST(PlaylistFollowerSimulation, GivesEverySegmentOnceAndNeverDatesOneLate) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto between = [&random](int least, int most) {
      return std::uniform_int_distribution(least, most)(random);
    };
    const std::int64_t duration_us = between(1, 10) * one_second_us;
    const int listed = between(0, 1) == 0 ? 1000 : between(5, 8);
    const int before = between(7, 30);
    const std::int64_t restart_us = ((before + 1) * duration_us) + (between(0, 60'000) * 1000);
    playlist_follower follower(0);
    int given = 0;
    for (std::int64_t now_us = 0; now_us < restart_us + (40 * duration_us);
         now_us += follower.poll_period_us() + between(0, 100'000)) {
      const bool is_second_run = now_us >= restart_us + duration_us;
      const auto made =
          static_cast<int>(is_second_run ? (now_us - restart_us) / duration_us
                                         : std::min<std::int64_t>(now_us / duration_us, before));
      for (const due_segment& each :
           follower.update(window(std::max(made - listed, 0), made - 1, "{}", duration_us), now_us)) {
        ASSERT_EQ(each.listed.number, given < before ? given : given - before);
        ASSERT_EQ(each.listed.discontinuity, given++ == before);
        const std::int64_t listed_us =
            (is_second_run ? restart_us : 0) + ((each.listed.number + 1) * duration_us);
        ASSERT_LE(each.offered_us, listed_us);
        ASSERT_GE(each.offered_us, listed_us - duration_us);
      }
    }
    ASSERT_EQ(given, before + 39);
  }
}

}  // namespace
}  // namespace touchline::ingest
