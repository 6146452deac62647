// Backups of a scripted cluster, in which one server is both the origin and the edge.
#include "backup/take_backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "backup/archive_contents.h"
#include "backup/store_contents.h"
#include "feed/archive/page.h"
#include "http/http_server.h"
#include "origin/etcd/store_locator.h"
#include "origin/metadata/record_keys.h"
#include "origin/records.pb.h"
#include "support/io_harness.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::backup {
namespace {

class ScriptedBackup : public ::testing::Test {
 protected:
  ScriptedBackup() {
    head.set_format(origin::stored_format);
    map.add_nodes()->set_name("edge");
    map.mutable_nodes(0)->set_public_url(url());
    map.add_shards()->add_replicas(0);
  }

  [[nodiscard]] std::string url() const { return fmt::format("http://127.0.0.1:{}", server.port()); }

  void answer(const http::request& request, const http::response_handle& reply) {
    if (request.verb == http::method::post) {
      ledger = head.has_final_totals() ? "with the bill" : "without it";
      reply.json(201,
                 util::dump({{"store", "1"}, {"node", "edge"}, {"copy", "1"}, {"bytes", ledger.size()}}));
      after_copying_edge();
    } else if (request.path.starts_with("/v1/backup/keys/")) {
      send_page(request, reply);
    } else if (request.path.starts_with("/v1/backup/blobs/")) {
      on_blob(util::from_hex(request.path.substr(request.path.rfind('/') + 1)).value_or(""), reply);
    } else {
      reply.json(200, ledger);
    }
  }

  /// One key at a time. Each read of the present is at a new revision, and the last ten are kept.
  void send_page(const http::request& request, const http::response_handle& reply) {
    before_each_page();
    records[origin::map_key] = map.SerializeAsString();
    records[origin::key_of(origin::record::video_head, 1)] = head.SerializeAsString();
    history.push_back(records);
    const std::size_t asked = std::stoul(request.parameter("revision").value_or("0"));
    const std::size_t revision = asked != 0 ? asked : history.size();
    if (revision + 10 < history.size()) {
      reply.problem(503, "That revision has been compacted.");
      return;
    }
    const std::string under(request.path.substr(request.path.rfind('/') + 1));
    const origin::stored_keys& held = history.at(revision - 1);
    util::json keys = util::json::object();
    if (const auto next = held.upper_bound(std::max(under, request.parameter("after").value_or("")));
        next != held.end() && next->first.starts_with(under)) {
      keys[next->first] = util::to_base64url(next->second);
    }
    reply.json(200, util::dump({{"cluster", "c"}, {"store", "1"}, {"revision", revision}, {"keys", keys}}));
  }

  /// Gives the match an archive of one segment, which the live store has too. Its blobs are by hash.
  std::map<std::string, std::string> archive_a_segment() {
    feed::archive::page seals;
    seals.add_seals()->set_base_hash(util::sha256("video"));
    const std::string page = feed::archive::pack(seals);
    feed::archive::index pages;
    feed::archive::append(pages, util::sha256(page), seals);
    const std::string index = pages.SerializeAsString();
    head.mutable_info()->set_id(1);
    head.mutable_archive()->set_next(1);
    head.mutable_archive()->set_index_hash(util::sha256(index));
    head.mutable_encoders()->add_staged()->set_hash(util::sha256("video"));
    return {{util::sha256("video"), "video"}, {util::sha256(page), page}, {util::sha256(index), index}};
  }

  void back_up() {
    const ctl::cluster_file cluster{
        .nodes = {{.name = "origin", .role = ctl::process_role::origin, .url = url()}}};
    auto taken =
        std::async(std::launch::async, [&] { take_backup(cluster, to.path, missing_blobs::refuse); });
    while (taken.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      harness::run_for(loop, 10);
    }
    taken.get();
  }

  io::loop loop;
  http::http_server server{loop, {.listen = "127.0.0.1:0"}, std::bind_front(&ScriptedBackup::answer, this)};
  cluster::cluster_map map;
  origin::video_head head;
  origin::stored_keys records;
  std::vector<origin::stored_keys> history;
  std::string ledger;
  std::function<void()> before_each_page = [] {};
  std::function<void()> after_copying_edge = [] {};
  std::function<void(const std::string& hash, const http::response_handle&)> on_blob;
  testing::scratch_folder folder;
  backup_folder to{folder.path() / "backup"};
};

TEST_F(ScriptedBackup, OneThatNamesAFinalBillHoldsIt) {
  after_copying_edge = [this] { head.mutable_final_totals(); };
  back_up();
  EXPECT_THAT(final_matches_in(origin::read_keys(to.keys())), ::testing::ElementsAre(1));
  EXPECT_EQ(util::read_file(to.edge("edge")), "with the bill");
}

TEST_F(ScriptedBackup, RevocationsDoNotStartItAgainButAHandoverDoes) {
  int copies = 0;
  after_copying_edge = [&] {
    map.set_epoch(++copies);
    map.add_revoked_sessions()->set_key(copies);
    map.add_revocations()->set_member(copies);
    map.mutable_shards(0)->set_term(1);
  };
  back_up();
  EXPECT_EQ(copies, 2);
  EXPECT_EQ(map_in(origin::read_keys(to.keys())).SerializeAsString(), map.SerializeAsString());
}

TEST_F(ScriptedBackup, ItHoldsMoreBatchesThanCanBeReadAtOneRevisionWhileTheyComeAndGo) {
  const auto batch_key = [](std::uint64_t seq) { return origin::key_of(origin::record::batch, 1, seq); };
  const std::string events_key = origin::key_of(origin::record::event_head, 1);
  origin::event_head events;
  const auto add_batch = [&] {
    origin::stored_batch batch;
    batch.set_count(1);
    batch.mutable_list()->add_events();
    events.set_stored_through(events.stored_through() + 1);
    records[batch_key(events.stored_through())] = batch.SerializeAsString();
    records[events_key] = events.SerializeAsString();
  };
  while (events.stored_through() < 40) {
    add_batch();
  }
  before_each_page = [&] {
    if (history.size() % 15 == 0) {
      add_batch();
      head.set_dropped_events(head.dropped_events() + 1);
      records.erase(batch_key(head.dropped_events()));
    }
  };
  back_up();
  const origin::stored_keys saved = origin::read_keys(to.keys());
  EXPECT_TRUE(saved.contains(batch_key(43)));
  EXPECT_GT(std::ranges::count(history, saved), 0) << "it must be the store as it was at one moment";
}

TEST_F(ScriptedBackup, BlobsAreFetchedSeveralAtOnce) {
  std::map<std::string, std::string> blobs;
  for (const char* bytes : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    head.mutable_encoders()->add_staged()->set_hash(blobs.emplace(util::sha256(bytes), bytes).first->first);
  }
  std::map<std::string, http::response_handle> held;
  on_blob = [&](const std::string& hash, const http::response_handle& reply) {
    held.emplace(hash, reply);
    for (const auto& [each, waiting] : held.size() == blobs.size() ? held : decltype(held)()) {
      waiting.json(200, blobs.at(each));
    }
  };
  back_up();
  EXPECT_TRUE(to.has_blob(util::to_hex(util::sha256("h"))));
}

TEST_F(ScriptedBackup, AnIndexThatComesLateIsStillFollowedAndNoBlobComesTwice) {
  const auto blobs = archive_a_segment();
  std::map<std::string, int> requests;
  on_blob = [&](const std::string& hash, const http::response_handle& reply) {
    const bool fails = ++requests[hash] == 1 && hash == head.archive().index_hash();
    fails ? reply.problem(503, "Not now.") : reply.json(200, blobs.at(hash));
  };
  back_up();
  const archived_blobs archived = archived_blobs_named_in(origin::read_keys(to.keys()), to);
  EXPECT_EQ(
      std::ranges::count_if(archived.names, [this](const std::string& name) { return to.has_blob(name); }),
      3);
  EXPECT_EQ(requests[util::sha256("video")], 1);
}

TEST_F(ScriptedBackup, APartialRestoreDoesWithoutDamagedFiles) {
  on_blob = [blobs = archive_a_segment()](const std::string& hash, const http::response_handle& reply) {
    reply.json(200, blobs.at(hash));
  };
  back_up();
  EXPECT_THAT(to.intact_edges(), ::testing::ElementsAre("edge"));
  std::filesystem::remove(to.blobs() / util::to_hex(util::sha256("video")));
  util::write_file(to.blobs() / "1/000000000" / util::to_hex(head.archive().index_hash()), "rot");
  util::write_file(to.edge("edge"), "rot");
  EXPECT_THROW(static_cast<void>(to.verify()), std::runtime_error);
  EXPECT_EQ(to.verify(missing_blobs::accept).cluster_id, "c");
  EXPECT_THAT(to.intact_edges(), ::testing::IsEmpty());
  EXPECT_EQ(archived_blobs_named_in(origin::read_keys(to.keys()), to).unlisted_segments, 1);
  EXPECT_EQ(archived_blobs_named_in(origin::read_keys(to.keys()), to).names.size(), 3);
  util::write_file(to.keys(), "rot");
  EXPECT_THROW(static_cast<void>(to.verify(missing_blobs::accept)), std::runtime_error);
}

TEST_F(ScriptedBackup, ACopyOnOtherHostsSharesTheBucketUntilItTakesIt) {
  head.mutable_info()->mutable_choices()->set_rewind_s(600);
  origin::stored_keys keys{{origin::key_of(origin::record::video_head, 1), head.SerializeAsString()}};
  map.mutable_nodes(0)->set_role(cluster::origin);
  *map.add_nodes() = map.nodes(0);
  cluster::cluster_map moved = map;
  moved.mutable_nodes(1)->set_peer_address("elsewhere:7000");
  cluster::cluster_map replaced = map;
  replaced.mutable_nodes(1)->set_state(cluster::removed);
  EXPECT_TRUE(is_in_place(map, map));
  EXPECT_TRUE(is_in_place(replaced, moved));
  EXPECT_FALSE(is_in_place(map, moved)) << "the first origin may be on a machine that the original has left";
  EXPECT_FALSE(is_in_place(map, replaced));
  std::set<origin::stored_keys> loaded;
  const auto shares = [&](bool replaces_it) {
    origin::stored_keys copy = keys;
    const bucket_shares found = share_bucket(copy, bucket_claim::none, replaces_it);
    EXPECT_EQ(found.claimed.empty(), found.has_others);
    loaded.insert(copy);
    return found.has_others;
  };
  EXPECT_FALSE(shares(true));
  EXPECT_TRUE(shares(false));
  EXPECT_EQ(loaded.size(), 1) << "it must not matter which origin loads the store";
  EXPECT_TRUE(share_bucket(keys, bucket_claim::none, false).has_others);
  EXPECT_TRUE(share_bucket(keys, bucket_claim::none, true).has_others) << "the copy is restored in place";
  EXPECT_FALSE(share_bucket(keys, bucket_claim::sole, false).has_others);
}

TEST_F(ScriptedBackup, KnownIssueACloneUnderTheSameAddressesLeavesTheBucketAlone) {
  head.mutable_info()->mutable_choices()->set_rewind_s(600);
  origin::stored_keys keys{{origin::key_of(origin::record::video_head, 1), head.SerializeAsString()}};
  map.mutable_nodes(0)->set_role(cluster::origin);
  const bucket_shares clone = share_bucket(keys, bucket_claim::none, is_in_place(map, map));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(clone.claimed.empty()), "");
}

TEST_F(ScriptedBackup, OneEdgeIsNotTakenForAnother) {
  *map.add_nodes() = map.nodes(0);
  map.mutable_nodes(1)->set_name("twin");
  back_up();
  EXPECT_THAT(to.intact_edges(), ::testing::ElementsAre("edge"));
}

TEST_F(ScriptedBackup, OneThatCannotKeepUpWithTheVideoSaysSo) {
  head.mutable_init()->set_hash(util::sha256("0"));
  int published = 0;
  on_blob = [&](const std::string& /*hash*/, const http::response_handle& reply) {
    head.mutable_init()->set_hash(++published < 1000 ? util::sha256(std::to_string(published)) : "");
    reply.problem(503, "It has expired.");
  };
  EXPECT_THAT([this] { back_up(); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("faster than")));
}

TEST_F(ScriptedBackup, OneThatWasInterruptedIsTakenAgainButNoOtherFolderIsEmptied) {
  const std::filesystem::path interrupted = folder.path() / "interrupted";
  after_copying_edge = [&] {
    std::filesystem::create_directory(interrupted);
    for (const auto& part : {to.unfinished(), to.blobs()}) {
      std::error_code absent;
      std::filesystem::copy(part, interrupted / part.filename(), absent);
    }
  };
  back_up();
  EXPECT_THROW(back_up(), std::runtime_error);
  EXPECT_EQ(to.verify().cluster_id, "c");

  after_copying_edge = [] {};
  to.path = interrupted;
  util::write_file(interrupted / "notes", "the operator's");
  EXPECT_THROW(back_up(), std::runtime_error);
  ASSERT_TRUE(std::filesystem::remove(interrupted / "notes"));
  std::filesystem::create_directory(to.blobs());
  util::write_file(to.unfinished(), "");
  back_up();
  EXPECT_EQ(to.verify().cluster_id, "c");
}

}  // namespace
}  // namespace touchline::backup
