// What a restore leaves in members' records, from ledgers that were copied at different moments.
#include "sessions/storage/restored_ledger.h"

#include <gtest/gtest.h>

#include "sessions/client/member_record.h"
#include "sessions/storage/disk_keys.h"
#include "support/scratch_folder.h"

namespace touchline::sessions {
namespace {

class RestoredLedger : public ::testing::Test {
 protected:
  static constexpr match_id match = 1;
  static constexpr member_layout layout{1};
  static constexpr member_id member = 7;
  static constexpr session_id listed{1, 0, 1000};
  static constexpr session_id later{1, 0, 2000};

  static void write(store::sqlite_file& ledger, shard_id shard, std::string records) {
    ledger.commit(std::vector<store::edit>{
        {store::edit::action::put, disk_keys::make(disk_keys::snapshot, shard, match), std::move(records)}});
  }
  void list_session_of(member_id whom) {
    std::string records;
    pack_member(records, session_key::of(address_of(whom, layout)), {.open = {{0, 100, listed}}});
    write(members, 0, records);
  }
  static void earn(store::sqlite_file& ledger, session_id session, run earned, member_id viewer) {
    std::string records;
    pack(records, session_key::of(session),
         record{.runs = {earned}, .control = control_ref({.viewer = {viewer}})});
    write(ledger, session.shard, records);
  }
  member_sessions restore(bool erased = false) {
    backup_earnings earnings{{match, {layout}}};
    for (store::sqlite_file* ledger : {&members, &replica, &other_replica}) {
      add_earnings(*ledger, earnings);
    }
    forget_members(members, earnings, {{match, 500}}, [erased](member_id, match_id) { return erased; });
    const std::string held =
        members.read(disk_keys::make(disk_keys::snapshot), store::fetch::values).at(0).value;
    for (record_reader reader(held); reader.next();) {
      if (reader.key() == session_key::of(address_of(member, layout))) {
        return reader.member().value().added;
      }
    }
    return {};
  }

  testing::scratch_folder folder;
  store::sqlite_file members{folder.path() / "members.db"};
  store::sqlite_file replica{folder.path() / "replica.db"};
  store::sqlite_file other_replica{folder.path() / "other.db"};
};

TEST_F(RestoredLedger, AMemberForgoesWhatAnyReplicaHoldsOfAnOpenSession) {
  list_session_of(member);
  earn(replica, listed, {10, 20}, 0);
  earn(other_replica, listed, {40, 40}, 0);
  const member_sessions expected{.claimed = {{10, 20}, {40, 40}}};
  EXPECT_EQ(restore(), expected);
  EXPECT_EQ(restore(), expected);
}

TEST_F(RestoredLedger, ASessionThatJoinedAfterTheMembersRecordWasCopiedIsFoundByItsProfile) {
  list_session_of(member);
  earn(replica, later, {10, 20}, member);
  earn(other_replica, later, {21, 21}, 0);
  EXPECT_EQ(restore(), (member_sessions{.claimed = {{10, 21}}}));
}

TEST_F(RestoredLedger, AMemberWhoFirstJoinedDuringTheBackupGetsARecord) {
  list_session_of(member + 1);
  earn(replica, later, {10, 20}, member);
  EXPECT_EQ(restore(), (member_sessions{.claimed = {{10, 20}}}));
}

TEST_F(RestoredLedger, ARepeatThatKnowsOfAnErasureForgetsWhatWasWatchedWhateverOtherReplicasHold) {
  list_session_of(member);
  earn(replica, listed, {10, 20}, member);
  const member_sessions unaware = restore();
  member_sessions erased = restore(true);
  EXPECT_EQ(restore(true), erased);
  erased.merge(unaware);
  EXPECT_TRUE(erased.open.empty() && erased.claimed.empty());
}

}  // namespace
}  // namespace touchline::sessions
