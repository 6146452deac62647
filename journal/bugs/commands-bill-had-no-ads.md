# The bill that the command printed had no ads

**Found by** the model that tested bills. The API counted an ad that no form of `touchline impressions` named.

**Cause.** The tables read only sponsors.

**Fix.** A match with ads has three more columns, and a row for each ad and event. Those rows have 0 impressions, so that column still adds up to the total.

**Test.** `Table.EveryBillListsAdsAfterItsOtherColumns`.
