// One session, used as one player or as several would use it, beside a crowd with the real player.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "edge/simulated_crowd.h"
#include "support/recorded_reply.h"

namespace touchline::testing {
namespace {

struct dated_reply final : recorded_reply {
  dated_reply(util::scheduler& at, millis download_ms, bool abandoned)
      : host(at), arrives_after_ms(download_ms), given_up(abandoned) {}
  [[nodiscard]] millis arrived_ms() override { return asked_ms; }
  void respond(const http::response& whole) override {
    status = whole.status;
    if (whole.on_delivered && !given_up) {
      host.after(arrives_after_ms, whole.on_delivered);
    }
  }

  util::scheduler& host;
  millis asked_ms = host.now_ms();
  millis arrives_after_ms;
  bool given_up;
};

struct screens : ::testing::TestWithParam<std::uint64_t> {
  screens() {
    crowd.join(20, 2000);
    crowd.run_s(8);
    world.run_for(world.between(0, segment_period_ms));
  }

  void ask(node_id at, segment_number number, bool given_up = false, const dated_reply** reply = nullptr) {
    simulated_edge& edge = crowd.servers.edges[at % crowd.servers.edges.size()];
    edge.host.after(0, [this, &edge, number, given_up, reply] {
      edge.core.segments().get({{},
                                {replies.emplace_back(edge.host, download_ms, given_up), 0},
                                session,
                                edge.feed.match(session.match),
                                asked_track},
                               number);
      if (reply != nullptr) {
        *reply = &replies.back();
      }
    });
  }
  static bool send(const edge::edge_context& edge, edge::viewer_slot& slot, const model::seal& sealed,
                   track_id track, int part) {
    if (!edge.screens.admits(slot, sealed, track, part)) {
      return false;
    }
    http::response copy{.on_delivered = [] {}};
    edge.screens.count(slot, sealed.number(), track, part, copy);
    copy.on_delivered();
    return true;
  }
  /// As the edge that serves it does for a request, in a track or part that the simulated feed lacks.
  void draw(segment_number number, track_id track, int part) {
    const edge::edge_context& edge = crowd.servers.edges[0].core.context();
    model::seal sealed;
    sealed.set_number(number);
    for (int added = 0; added < part; ++added) {
      sealed.add_parts()->set_duration_ms(segment_period_ms / 7);
    }
    edge::viewer_slot* slot = edge.viewers.find(session.session);
    slot = slot != nullptr ? slot : &edge.viewers.take(session, true);
    slot->heard_ms = edge.clock.now_ms();
    EXPECT_TRUE(send(edge, *slot, sealed, track, part));
  }
  /// Runs `fetch` with each newest segment. Gives how many screens' worth was sent.
  double watch(millis seconds, const std::function<void(segment_number)>& fetch) {
    const std::size_t first = replies.size();
    for (millis second = 0; second < seconds; second += 2) {
      fetch(crowd.servers.published() - 1);
      crowd.run_s(2);
    }
    const auto sent = std::ranges::count(replies | std::views::drop(first), 200, &recorded_reply::status);
    return static_cast<double>(sent) * 2 / static_cast<double>(seconds);
  }
  /// Clients on that many edges, from the second on, up to three segments apart.
  auto clients(std::uint32_t count, std::uint32_t edges) {
    return [=, this](segment_number newest) {
      for (std::uint32_t client = 0; client < count; ++client) {
        world.at(world.now_ms() + world.between(0, 1500),
                 [=, this] { ask(1 + (client % edges), newest - (client % 3)); });
      }
    };
  }
  /// Each seek empties its buffer, which it fills at once and then keeps full. The seeks are drawn apart from
  /// the network's delays, so that they stay the same when nodes send other messages.
  void seek_about(std::uint64_t seed, std::int64_t buffer) {
    fake_world dice(seed);
    std::int64_t position = crowd.servers.published() - 54;
    for (int seek = 0; seek < 40; ++seek) {
      position = std::clamp<std::int64_t>(position + dice.between(-8, 8), crowd.servers.published() - 90,
                                          crowd.servers.published() - buffer);
      const std::int64_t played = dice.between(0, 4);
      for (std::int64_t ahead = 0; ahead < buffer + played; ++ahead) {
        world.run_for(ahead < buffer ? 200 : segment_period_ms);
        ask(1, static_cast<segment_number>(position + ahead));
      }
      position += played;
      world.run_for(500);
    }
  }
  [[nodiscard]] bool was_refused() const {
    return std::ranges::count(replies, 429, &recorded_reply::status) > 0;
  }
  [[nodiscard]] std::vector<admin::shared_session> report(node_id at) const {
    return crowd.servers.edges[at].core.context().screens.report();
  }

  millis download_ms = 100;
  track_id asked_track = 0;
  std::deque<dated_reply> replies;
  simulated_crowd crowd{{.sites = 6, .seed = GetParam()}};
  fake_world& world = crowd.servers.world;
  const session_claims session{
      .session = {0, 1, GetParam()}, .match = simulated_cluster::match, .member = 1001};
};
INSTANTIATE_TEST_SUITE_P(seeds, screens, ::testing::Range<std::uint64_t>(1, 7));

TEST_P(screens, a_crowd_on_one_session_is_held_to_one_and_named_through_a_lost_site) {
  EXPECT_GT(watch(10, clients(60, 5)), 55);
  watch(14, clients(60, 5));
  EXPECT_NEAR(watch(60, clients(60, 5)), 1.1, 0.2);
  ASSERT_EQ(report(1).size(), 1);
  EXPECT_EQ(report(1)[0].member(), session.member);
  EXPECT_NEAR(report(1)[0].copies(), 60, 6);

  crowd.servers.silence(0);  // the session's first replica
  EXPECT_NEAR(watch(60, clients(60, 5)), 1.1, 0.2);
}

TEST_P(screens, an_edge_that_comes_to_a_held_session_gives_no_free_segment) {
  watch(40, clients(9, 3));
  crowd.run_s(2);
  ASSERT_EQ(report(1).size(), 1);
  const dated_reply* reply = nullptr;
  ask(5, crowd.servers.published() - 1, false, &reply);
  crowd.run_s(1);
  EXPECT_EQ(reply->status, 429);
}

TEST_P(screens, a_crowd_that_takes_parts_gets_whole_segments_for_one) {
  watch(24, clients(10, 1));
  const edge::edge_context& edge = crowd.servers.edges[1].core.context();
  model::seal sealed;
  sealed.set_planned_parts(5);
  std::array<int, 10> parts_had{};
  // A stream that is refused starts again.
  const auto stream_on = [&] {
    edge::viewer_slot& slot = *edge.viewers.find(session.session);
    slot.heard_ms = edge.clock.now_ms();
    edge.sessions.note_fetch(slot.lease);
    for (int& had : parts_had) {
      for (bool sent = true; sent && had < sealed.parts_size();) {
        sent = send(edge, slot, sealed, 0, had + 1);
        had = sent ? had + 1 : 0;
      }
    }
  };
  std::ptrdiff_t whole = 0;
  for (int round = 0; round < 30; ++round) {
    sealed.set_number(crowd.servers.published());
    sealed.clear_parts();
    parts_had = {};
    while (sealed.parts_size() < 5) {
      sealed.add_parts()->set_duration_ms(400);
      stream_on();
      world.run_for(390);
      stream_on();
      world.run_for(10);
    }
    whole += std::ranges::count(parts_had, 5);
  }
  EXPECT_NEAR(whole, 33, 4);
}

TEST_P(screens, three_are_found_whether_or_not_any_edge_sees_more_than_one) {
  const std::uint32_t edges = GetParam() % 2 == 0 ? 1 : 3;
  watch(26, clients(3, edges));
  EXPECT_NEAR(watch(60, clients(3, edges)), 1.1, 0.2);
}

TEST_P(screens, giving_up_the_place_after_each_segment_hides_nothing) {
  download_ms = GetParam() % 2 == 0 ? 100 : 450;  // the edge may learn of it after the place is given up
  const auto come_and_go = [this](segment_number newest) {
    for (millis client = 0; client < 4; ++client) {
      world.at(world.now_ms() + (client * 500), [=, this] { ask(1, newest); });
      world.at(world.now_ms() + (client * 500) + 400, [this] {
        edge::viewer_table& viewers = crowd.servers.edges[1].core.context().viewers;
        if (edge::viewer_slot* slot = viewers.find(session.session)) {
          viewers.release(*slot);
        }
      });
    }
  };
  watch(28, come_and_go);
  EXPECT_NEAR(watch(60, come_and_go), 1.1, 0.2);
}

TEST_P(screens, the_last_of_a_crowd_has_its_video_back) {
  watch(30, clients(10, 5));
  watch(22, clients(1, 1));
  EXPECT_EQ(watch(20, clients(1, 1)), 1);
  EXPECT_TRUE(report(1).empty());
}

TEST_P(screens, one_may_hedge_every_segment_behind_a_balancer_and_now_and_then_fail_over_too) {
  const double sent = watch(120, [this](segment_number newest) {
    for (std::int64_t copy = newest % 5 == 0 ? 4 : 2; copy > 0; --copy) {
      ask(static_cast<node_id>(world.between(0, 5)), newest);
    }
  });
  EXPECT_DOUBLE_EQ(sent, 2.4);
}

TEST_P(screens, one_may_give_up_on_every_segment_several_times_and_ask_again) {
  const auto edges = static_cast<node_id>(GetParam());
  node_id next = 0;
  watch(120, [&](segment_number newest) {
    const std::int64_t tries = world.between(3, 5);
    for (std::int64_t tried = 0; tried < tries; ++tried) {
      world.at(world.now_ms() + (tried * 390),
               [=, this, at = next++ % edges] { ask(at, newest, tried + 1 < tries); });
    }
  });
  EXPECT_FALSE(was_refused());
}

TEST_P(screens, one_may_catch_up_at_any_speed_and_go_back_again) {
  crowd.run_s(280);
  segment_number next = 0;
  const double sent = watch(120, [&](segment_number newest) {
    for (std::uint64_t count = 0; count < 3 * GetParam(); ++count) {
      next = next > newest ? newest - 130 : next;
      ask(next, next);
      ++next;
    }
  });
  EXPECT_EQ(sent, 3 * GetParam());
}

TEST_P(screens, one_may_replay_a_goal_again_and_again) {
  crowd.run_s(30);
  segment_number turn = 0;
  watch(90, [&](segment_number /*newest*/) {
    const segment_number played = turn++ % (2 + GetParam());
    for (segment_number number = played == 0 ? 0 : played + 4; number <= played + 4; ++number) {
      ask(1, number);
    }
  });
  EXPECT_FALSE(was_refused());
}

TEST_P(screens, one_may_keep_seeking_back_as_it_goes_on) {
  crowd.run_s(90);
  segment_number turn = 0;
  watch(120, [&](segment_number /*newest*/) {
    for (const millis after_ms : {0, 1000}) {
      world.at(world.now_ms() + after_ms, [this, number = (turn / 4) + (turn % 4)] { ask(1, number); });
      ++turn;
    }
  });
  EXPECT_FALSE(was_refused());
}

TEST_P(screens, one_may_keep_stepping_back_and_fill_its_buffer_each_time) {
  crowd.run_s(200);
  segment_number position = crowd.servers.published() - 16;
  for (int press = 0; press < 14; ++press, position -= 4) {
    for (segment_number ahead = 0; ahead < 15; ++ahead) {
      ask(1, position + ahead);
      world.run_for(200);
    }
  }
  EXPECT_EQ(std::ranges::count(replies, 200, &recorded_reply::status), replies.size());
  EXPECT_TRUE(report(1).empty());
}

TEST_P(screens, one_may_step_back_by_little_with_a_long_buffer_on_a_fast_line) {
  crowd.run_s(220);
  segment_number position = crowd.servers.published() - 30;
  for (int press = 0; press < 12; ++press, position -= GetParam()) {
    for (segment_number ahead = 0; ahead < 28; ++ahead) {
      ask(1, position + ahead);
      world.run_for(20);
    }
    world.run_for(2400);
  }
  EXPECT_FALSE(was_refused());
}

TEST_P(screens, one_may_keep_skipping_forward_with_a_long_buffer) {
  crowd.run_s(170);
  for (segment_number position = 0; position < 48; position += 4) {
    for (segment_number ahead = 0; ahead < 28; ++ahead) {
      ask(1, position + ahead);
      world.run_for(20);
    }
    world.run_for(700 + (300 * static_cast<millis>(GetParam())));
  }
  EXPECT_FALSE(was_refused());
}

TEST_P(screens, one_may_seek_anywhere_at_any_time) {
  crowd.run_s(200);
  seek_about(GetParam(), 3 * static_cast<std::int64_t>(GetParam()));
  EXPECT_FALSE(was_refused());
}

struct one_screen : screens {};
INSTANTIATE_TEST_SUITE_P(seeds, one_screen, ::testing::Values(1));

TEST_P(one_screen, known_issue_is_now_and_then_held_if_it_keeps_seeking_with_a_long_buffer) {
  crowd.run_s(200);
  for (std::uint64_t seed = 100; seed < 140 && !was_refused(); ++seed) {
    seek_about(seed, 18);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_refused()), "");
}

TEST_P(screens, screens_that_play_far_apart_are_held) {
  crowd.run_s(70);
  const auto far_apart = [this](segment_number newest) {
    for (const segment_number behind : {0, 10, 20, 30}) {
      ask(1, newest - behind);
    }
  };
  watch(30, far_apart);
  EXPECT_NEAR(watch(60, far_apart), 1.1, 0.2);
}

TEST_P(screens, three_are_found_however_many_segments_lie_between_them) {
  crowd.run_s(30);
  watch(30, [this](segment_number newest) {
    for (segment_number each = 0; each < 3; ++each) {
      world.at(world.now_ms() + world.between(0, 1500),
               [=, this] { ask(1 + each, newest - (each * static_cast<segment_number>(GetParam()))); });
    }
  });
  EXPECT_EQ(report(1).size(), 1);
}

TEST_P(screens, screens_that_ask_again_until_they_are_served_stay_held) {
  crowd.run_s(200);
  const auto apart = static_cast<segment_number>(GetParam() % 3 * 4);
  const std::size_t edges = GetParam() > 3 ? 3 : 1;
  std::vector<std::pair<segment_number, const dated_reply*>> players(10);
  for (segment_number each = 0; each < players.size(); ++each) {
    players[each].first = each * apart;
  }
  const auto ask_again = [&](segment_number /*newest*/) {
    for (std::size_t each = 0; each < players.size(); ++each) {
      world.at(world.now_ms() + world.between(0, 1500), [&, each] {
        auto& [number, last] = players[each];
        number += last != nullptr && last->status == 200 ? 1 : 0;
        ask(static_cast<node_id>(1 + (each % edges)), number, false, &last);
      });
    }
  };
  watch(30, ask_again);
  EXPECT_NEAR(watch(90, ask_again), 1.1, 0.2);
}

TEST_P(screens, screens_that_play_behind_a_segment_that_they_copied_are_held) {
  crowd.run_s(70);
  const auto behind = [this](segment_number newest) {
    clients(12, 1)(newest - 30);
    for (int copy = 0; newest % 4 == 0 && copy < 3; ++copy) {
      ask(1, newest);
    }
  };
  watch(4, [this](segment_number newest) { clients(12, 1)(newest); });
  watch(30, behind);
  EXPECT_NEAR(watch(60, behind), 1.1, 0.2);
}

TEST_P(screens, known_issue_one_that_goes_on_taking_every_segment_three_times_is_held) {
  watch(40, [this](segment_number newest) {
    for (const segment_number behind : {2, 1, 0}) {
      ask(1, newest - behind);
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_refused()), "");
}

TEST_P(screens, known_issue_the_last_of_a_crowd_stays_held_if_it_tries_another_edge_after_each_refusal) {
  crowd.run_s(60);
  watch(30, clients(10, 1));
  segment_number next = 0;
  node_id at = 1;
  for (int tries = 0; tries < 200; ++tries) {
    ask(at, next);
    world.run_for(300);
    world.run_until([this] { return replies.back().status != 0; }, 3000);
    replies.back().status == 200 ? ++next : ++at;
  }
  const bool is_held = !report(1).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_held), "");
}

TEST_P(screens, known_issue_two_on_one_session_are_not_held) {
  watch(40, clients(2, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_refused()), "");
}

TEST_P(screens, known_issue_those_that_take_only_sound_are_not_held) {
  for (simulated_edge& edge : crowd.servers.edges) {
    for (const model::track_kind kind : {model::video_track, model::audio_track}) {
      model::track& added = *edge.feed.in_each_seal.add_tracks();
      added.set_kind(kind);
      added.mutable_media()->add_hashes("media");
    }
  }
  crowd.run_s(8);
  asked_track = 1;
  ASSERT_GT(watch(10, clients(5, 2)), 4);
  watch(30, clients(5, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_refused()), "");
}

TEST_P(screens, known_issue_three_that_fetch_in_bursts_are_not_held) {
  watch(60, [this](segment_number newest) {
    for (segment_number back = 5; newest % 5 < 3 && newest >= 5 && back > 0; --back) {
      ask(1, newest + 1 - back);
    }
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(was_refused()), "");
}

TEST_P(screens, the_last_of_a_crowd_is_released_while_it_retries_to_fill_its_buffer) {
  crowd.run_s(60);
  watch(30, clients(10, 1));
  segment_number next = 0;
  for (int tries = 0; tries < 200; ++tries) {
    ask(1, next);
    world.run_for(300);
    world.run_until([this] { return replies.back().status != 0; }, 3000);
    next += replies.back().status == 200 ? 1 : 0;
  }
  EXPECT_TRUE(report(1).empty());
}

TEST_P(screens, one_may_try_the_same_segment_for_a_minute) {
  EXPECT_EQ(watch(60, [this](segment_number /*newest*/) { ask(1, 2); }), 1);
}

TEST_P(screens, one_may_take_parts_and_refetch_its_buffer_in_another_rendition_at_every_segment) {
  watch(90, [this](segment_number newest) {
    for (const segment_number number : {newest - 3, newest - 2, newest - 1, newest}) {
      for (int part = 1; part <= 7; ++part) {
        draw(number, newest % 3, part);
      }
    }
  });
  EXPECT_TRUE(report(0).empty());
}

TEST_P(screens, rounds_that_are_lost_or_sent_twice_do_not_add_copies) {
  world.network.loss = 0.1;
  world.network.duplication = 0.5;
  EXPECT_GT(watch(60, clients(2, 2)), 1.5);
  EXPECT_FALSE(was_refused());
}

TEST(screens_at_a_cdn, one_may_keep_asking_while_it_is_sent_to_a_failing_cdn) {
  std::deque<dated_reply> replies;
  simulated_crowd crowd{{.video_by_cdn = true}};
  simulated_edge& edge = crowd.servers.edges[1];
  const edge::edge_context& parts = edge.core.context();
  crowd.run_s(9);
  const session_claims session{.session = {0, 1, 7}, .match = simulated_cluster::match, .member = 1001};
  for (int tries = 0; tries < 80; ++tries) {
    parts.cdn.set_working(tries == 0);
    edge.core.segments().get({{.query = "cdn=1"},
                              {replies.emplace_back(edge.host, 100, false), 0},
                              session,
                              edge.feed.match(session.match)},
                             crowd.servers.published() - 1);
    crowd.servers.world.run_for(500);
    ASSERT_EQ(replies.back().status, 200) << tries;
    parts.viewers.find(session.session)->cdn.stays_until_ms += 500;  // as if the link had no room for it
  }
  EXPECT_TRUE(parts.screens.report().empty());
}

}  // namespace
}  // namespace touchline::testing
