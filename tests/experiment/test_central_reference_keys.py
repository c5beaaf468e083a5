"""A job is compared only with central jobs of its own data set."""

from orbitsplit.experiment.sweep.central_reference import CentralReference


def test_reference_needs_the_same_function_of_the_same_file():
    def describe_job(factory):
        return {"data.factory": f'"{factory}"', "sha256(data.factory)": "0"}

    central = describe_job("clips.py:create_birds") | {"training.scheme": '"central"'}
    summary = {"status": "finished", "final_class_recalls": [1.0, 0.5]}
    reference = CentralReference([(central, summary)])
    assert reference.get_recalls(describe_job("clips.py:create_bats")) == []
    birds = describe_job("copy/clips.py:create_birds") | {"model.local": '["fc"]'}
    assert reference.get_recalls(birds) == [1.0, 0.5]
