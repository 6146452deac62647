// Many matches at three simulated origins, whose writes share etcd's transactions.
#include <gmock/gmock.h>

#include "three_origins.h"

namespace touchline::origin {
namespace {

std::string tracking_frame(std::uint64_t seq, std::string_view text) {
  return fmt::format(R"({{"seq":{},"time":{},"type":"tracking","text":"{}"}})", seq, seq * 100, text) + "\n";
}

/// As `touchline feed`: one request of each kind at a time, sent again elsewhere after an error or a silence.
class simulated_feed {
 public:
  simulated_feed(three_origins& rig, std::string name) : name(std::move(name)), rig_(rig) {}

  void tick(millis now_ms) {
    send(events_, now_ms, static_cast<std::uint64_t>(now_ms / 100), [this](const publish_queue& at) {
      std::string lines;
      for (std::uint64_t seq = events_.confirmed + 1; seq <= events_.sent; ++seq) {
        lines += tracks ? tracking_frame(seq, name) : note(seq, static_cast<millis>(seq) * 100, name);
      }
      return post_events(at, name, lines);
    });
    send(video_, now_ms, std::min<std::uint64_t>(video_.confirmed + 1, now_ms / 2000),
         [this](const publish_queue& at) {
           if (events_before.size() < video_.sent) {
             events_before.push_back(events_.confirmed);
           }
           return put_segment(at, name, video_.confirmed, static_cast<millis>(video_.sent) * 2000, "video");
         });
  }
  [[nodiscard]] std::uint64_t events() const { return events_.confirmed; }
  [[nodiscard]] std::uint64_t segments() const { return video_.confirmed; }

  std::string name;
  bool tracks = false;
  std::vector<std::uint64_t> events_before;  // those confirmed when each segment was first sent

 private:
  struct line {
    std::uint64_t confirmed = 0;
    std::uint64_t sent = 0;
    millis asked_ms = 0;
    node_id origin = 0;
    std::vector<three_origins::pending> copies;
  };

  void send(line& on, millis now_ms, std::uint64_t due,
            const std::function<submission(const publish_queue&)>& make) {
    for (const three_origins::pending& copy : on.copies) {
      EXPECT_TRUE(!*copy || (*copy)->status < 300 || (*copy)->status == 503) << (*copy)->text;
      on.confirmed = *copy && (*copy)->status < 300 ? on.sent : on.confirmed;
    }
    if (on.confirmed == on.sent) {
      on.copies.clear();
      on.sent = std::max(due, on.sent);
    } else if (now_ms - on.asked_ms >= 500) {
      on.origin = (on.origin + 1) % 3;
    } else {
      return;
    }
    if (on.confirmed < on.sent && rig_.machines.at(on.origin).parts) {
      on.asked_ms = now_ms;
      on.copies.push_back(rig_.send(on.origin, make(rig_.at(on.origin))));
    }
  }

  three_origins& rig_;
  line events_;
  line video_;
};

class ManyMatches : public ::testing::TestWithParam<unsigned> {
 protected:
  void create(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(rig.create(0, feeds.emplace_back(rig, fmt::format("m{}", index)).name).status, 201);
    }
  }
  void play(millis for_ms) {
    for (const millis end_ms = now_ms + for_ms; now_ms < end_ms; now_ms += 10) {
      std::ranges::for_each(feeds, [this](simulated_feed& each) { each.tick(now_ms); });
      rig.world.run_for(10);
    }
  }

  three_origins rig{GetParam()};
  std::deque<simulated_feed> feeds;
  millis now_ms = 0;
};

TEST_P(ManyMatches, LoseNothingAndMixNothingUpWhateverFails) {
  create(12);
  for (int turn = 0; turn < 16; ++turn) {
    const auto id = static_cast<node_id>(rig.world.between(0, 2));
    testing::fake_etcd& etcd = rig.etcd(id);
    etcd.one_way_ms = rig.world.between(1, 300);
    etcd.runs_twice = rig.world.chance(0.3);
    etcd.loses_answers = rig.world.chance(0.3);
    etcd.reachable = !rig.world.chance(0.2);
    rig.world.network.loss = rig.world.chance(0.3) ? 0.2 : 0;
    play(rig.world.between(200, 2000));
    rig.kill(id);
    play(rig.world.between(0, 300));
    rig.start(id);
  }
  rig.world.network.loss = 0;
  play(5000);
  rig.world.run_for(1000);
  for (const simulated_feed& feed : feeds) {
    EXPECT_GE(feed.segments(), (now_ms / 2000) - 1);
    for (node_id id = 0; id < 3; ++id) {
      const match_metadata& match = *rig.feed(id).match(feed.name);
      ASSERT_GE(match.loaded_through(), feed.events());
      ASSERT_GE(match.video().next(), feed.segments());
      for (std::uint64_t seq = match.video().dropped_events() + 1; seq <= feed.events(); ++seq) {
        ASSERT_THAT(match.batch_with(seq).at(seq).canonical(),
                    ::testing::HasSubstr(fmt::format(R"("seq":{},"text":"{}")", seq, feed.name)));
      }
      for (segment_number number = 0; number < feed.segments(); ++number) {
        const std::uint64_t stamped_by_then = (number + 1) * std::uint64_t{20};
        const std::uint64_t shown = match.seal(number)->sealed().feed_seq();
        EXPECT_GE(shown, std::min(feed.events_before.at(number), stamped_by_then));
        EXPECT_LE(shown, stamped_by_then);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, ManyMatches, ::testing::Range(1U, 13U));

using ManyMatchesAtOnce = ManyMatches;

TEST_P(ManyMatchesAtOnce, ShareTheirWritesAndNoOriginScansForThem) {
  create(100);
  rig.etcd(0).one_way_ms = 5;
  play(1000);
  const std::size_t writes = rig.stored.writes;
  const std::size_t walked = rig.stored.keys_walked;
  play(4000);
  EXPECT_GE(feeds.back().events(), 48U);
  EXPECT_LT(rig.stored.writes - writes, 4000U / 10) << "for 4,000 batches";
  EXPECT_LT(rig.stored.keys_walked - walked, 2000U);
}

TEST_P(ManyMatchesAtOnce, KeepNoSegmentWaitingBehindEvents) {
  create(400);
  rig.etcd(0).one_way_ms = 50;
  for (const simulated_feed& feed : feeds) {
    rig.send(0, post_events(rig.at(0), feed.name, note(1, 1)));
  }
  const millis sent_ms = rig.wall_ms();
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_LT(rig.wall_ms() - sent_ms, 150);
}

TEST_P(ManyMatchesAtOnce, ShareTheReadsOfAnOriginThatIsNotCurrent) {
  create(200);
  rig.etcd(0).reachable = false;
  rig.world.run_for(1500);
  rig.etcd(0).reachable = true;
  const std::size_t walked = rig.stored.keys_walked;
  for (const simulated_feed& feed : feeds) {
    rig.send(0, post_events(rig.at(0), feed.name, note(1, 1)));
  }
  rig.world.run_for(50);
  EXPECT_EQ(rig.feed(0).match("m199")->stored_through(), 1U);
  EXPECT_LT(rig.stored.keys_walked - walked, 50U);
}

TEST_P(ManyMatchesAtOnce, ThatAreLateKeepANewOneOut) {
  create(200);
  rig.etcd(0).one_way_ms = 200;
  for (const simulated_feed& feed : feeds) {
    rig.send(0, post_events(rig.at(0), feed.name, note(1, 100, feed.name)));
  }
  rig.world.run_for(500);
  EXPECT_THAT(rig.create(0, "late").text, ::testing::HasSubstr("not keeping up"));
  rig.etcd(0).one_way_ms = 1;
  play(3000);
  for (node_id id = 0; id < 3; ++id) {
    EXPECT_EQ(rig.create(id, "late").status, 503) << "in a lull, at origin " << id;
  }
  play(6000);
  EXPECT_EQ(rig.create(1, "late").status, 201);
}

TEST_P(ManyMatchesAtOnce, SendFewerBatchesEachAndHoldUpNoGoalNorAnotherMatch) {
  create(300);
  std::ranges::for_each(feeds, [](simulated_feed& each) { each.tracks = true; });
  play(2500);
  const auto batches = [this] { return rig.feed(0).match("m0")->events().sources(0).batches(); };
  const std::uint64_t before = batches();
  play(3000);
  EXPECT_LE(batches() - before, 11U) << "for 30 frames";
  EXPECT_GE(feeds.front().events(), 50U);
  const millis sent_ms = rig.wall_ms();
  EXPECT_EQ(rig.post(0, R"({"seq":1,"time":1,"type":"goal","team":"home"})").status, 200);
  EXPECT_LT(rig.wall_ms() - sent_ms, 50);
  EXPECT_EQ(rig.create(0, "more").status, 201);
}

TEST_P(ManyMatchesAtOnce, AdmitOnlyAsManyMoreAsTheCoresHaveRoomFor) {
  rig.busy_share = 1;
  create(120);
  rig.busy_share = 0.7;
  play(3500);
  int admitted = 0;
  for (node_id offered = 0; offered < 60; ++offered) {
    const publish_result answer = rig.create(offered % 3, fmt::format("more{}", offered));
    admitted += answer.status == 201 ? 1 : 0;
    EXPECT_TRUE(answer.status == 201 || answer.retry_after_ms == overload_lasts_ms) << answer.text;
  }
  EXPECT_EQ(admitted, 25) << "145 would use 85%";
  rig.world.run_for(2000);
  EXPECT_EQ(rig.create(0, "later").status, 201);
}

TEST_P(ManyMatchesAtOnce, PackTheirTracking) {
  std::size_t sent_bytes = 0;
  const auto stored_bytes = [this, &sent_bytes](std::uint64_t first) {
    std::string lines;
    for (std::uint64_t seq = first; seq < first + 50; ++seq) {
      lines += tracking_frame(seq, "final");
    }
    sent_bytes = lines.size();
    EXPECT_EQ(rig.post(0, lines).status, 200);
    rig.kill(1);
    rig.start(1);
    EXPECT_EQ(rig.post(1, lines).status, 200) << "a repeat is compared with what is stored";
    return rig.stored.keys.at(key_of(record::batch, three_origins::first_match, first)).value.size();
  };
  const std::size_t packed = stored_bytes(1);
  EXPECT_LT(packed, sent_bytes / 4);
}

INSTANTIATE_TEST_SUITE_P(, ManyMatchesAtOnce, ::testing::Values(1U));

}  // namespace
}  // namespace touchline::origin
